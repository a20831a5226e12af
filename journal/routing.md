# Routing

## The problem

Epidemic routing with receipts saves 25% of the courier cut in `warrel` and 1% in
`warrel-bluetooth` under the `all` attack. Hostile phones are 5% of meetings, but they fill every
window, while an honest phone has about 0.3 MB of new evidence for each meeting. Junk then copies
itself like evidence. docs/routing.md has the chosen design and its current figures.

## Method

Designs were first compared in a throwaway abstract model (seconds for a run; no control bytes; an
attacker who always fills whatever a receiver allows, with fresh junk). On the same traces it came
within 2 points of the simulator in `district` and `warrel-route`, and was 4 points too high in
`warrel` and 8 in `warrel-bluetooth`. Figures marked *model* come
from it, on cities of 10,000 to 20,000 phones and one seed, so differences under 1 point are noise.
Constants were then set in the simulator, by a regression over random settings on seeds 1 to 4,
and by single changes on seeds 1 to 6.

## The rule that explains most results

A relay cannot tell junk from evidence. Only a reporter knows that its own report is evidence. If a
relay takes up to `c` bytes in a meeting, a share `h` of meetings is hostile, and an honest peer
supplies on average `o <= c` bytes of its *own*, then junk's share of intake is

    h c / (h c + (1 - h) o)

Copying relayed reports does not appear in it: that adds volume at the junk share that already
exists. It still harms, because it preserves the share of the first days, when `o` is near 0. So
senders put their own reports first, `c` stays near what an honest peer has, and copying of relayed
reports opens only when own reports do not fill the buffers.

A second effect raises the share in buffers above the share of intake. Evidence has about ten
copies, and one delivery deletes them all. Freshly double-spent junk has one copy, and waits until
its holder meets a courier. In `district` junk is about 12% of intake and 30% of buffers (*model*).

## What each mechanism gained in release 0.1.0

Scores in the simulator with one mechanism removed (`--policy ember-no-NAME`), under `all`, on seed
101. The route column is a city of 4,000 phones and 2 couriers; the others are the presets. These are
single runs, and differences under about 0.7 are noise. The attacker was not adapted to each variant,
and its junk for slow links was 3 MB, which leaves Bluetooth 3 points above the published score.

| Removed | `warrel` | its off-phone | small route | Bluetooth | `district` |
|---|---|---|---|---|---|
| Nothing | 76.6 | 76.9 | 60.8 | 54.4 | 65.7 |
| `allowance`: it returns at once | 49.0 | 44.0 | 46.7 | 47.5 | 56.9 |
| `fit`: size is ignored | 76.7 | 76.9 | 61.4 | 20.3 | 66.1 |
| `tiers`: relayed reports get the full allowance | 74.3 | 69.3 | 61.6 | 42.6 | 64.6 |
| `server-chunks` | 76.6 | 76.9 | 59.9 | 46.5 | 65.7 |
| `turnover`: receipts open no allowance | 76.6 | 77.5 | 54.1 | 54.6 | 65.2 |
| `scarce` | 77.7 | 55.8 | 60.5 | 55.9 | 65.3 |
| `discard` of a courier's partials | 74.7 | 76.8 | 60.8 | 54.4 | 65.2 |
| `cancel` on slow links | 75.5 | 76.5 | 60.5 | 54.2 | 64.9 |
| `claim-limit` on handovers | 76.0 | 72.6 | 59.9 | 54.9 | 65.2 |
| `lookahead` for large reports | 75.6 | 76.9 | 60.5 | 54.1 | 65.7 |
| `withholding` of a courier's cargo | 76.8 | 76.7 | 59.5 | 54.2 | 65.8 |
| `quiet` | 76.5 | 77.1 | 60.5 | 53.9 | 66.0 |
| `cover` | 76.5 | 78.5 | 60.4 | 54.0 | 66.1 |
| The design `fewest-hops` | 56.4 | 34.8 | 50.5 | 13.0 | 53.8 |
| The design `fixed-pace` | 59.8 | 61.6 | 38.6 | 6.7 | 50.3 |

`quiet` pays only off the presets: 41.5% against 32.8% on a lightly loaded line. `lookahead` lifts
the ratio of large to small reports saved from 0.51 to 0.64. Letting a courier use slow links in
`warrel` (`usesSlowLinks`) reached 4% more reporters, and cost about a point and 0.10 of that ratio.

`refillWeight` trades the presets against lines of districts. From 0.8 to 0.25, `district` fell from
68.0% to 66.0% and a line rose from 20.2% to 22.6%. The default of 0.65 keeps the line above
`epidemic`.

### The price of hiding reporters

On cities of 4,000 phones, seed 1. *Own* is the share of promoted reports that are the sender's own.

| Cover | `warrel` | off-phone | own | Bluetooth |
|---|---|---|---|---|
| 8%, ending after 2 handovers on average (the default) | 82.0 | 77.4 | 98% | 54.3 |
| 50%, the same | 75.9 | 61.3 | 72% | 42.0 |
| 100%, never ending: the hint says nothing | 53.9 | 35.7 | 2% | 21.6 |

Whatever lets an honest relay prefer a reporter's own reports also tells a hostile one which they
are. Preferring them is the only defence against paid junk that was found, so release 0.1.0 kept it. That
broke the rule that no field may reveal a reporter; journal/cover.md has the design that replaced it.

## Designs that lost

| Design | Result | Why |
|---|---|---|
| Fewest hops first, one report for each connection (`fewest-hops`) | See above | Reconnects defeat the cap. |
| Least forwarded first, 14 MB a day (`fixed-pace`) | See above | The pace fits one city, and the attacker takes all that has accrued. |
| No hint: relays take the sender's leading offers, own or not | *Model:* `warrel` 70% against 76%, relay junk 29% against 15%; Bluetooth 32% against 46% | Early junk multiplies. It would have revealed less about reporters. |
| Relays take only own reports | *Model:* the same as the chosen design in the presets. Simulator, with very little copying of relayed reports: 29% against 68% for `epidemic` on a quiet line of districts | Nothing travels more than two hops. |
| The server announces its partials to all phones, which copy them first | *Model:* Bluetooth 37% against 61% | Junk that a courier has started becomes popular, and duplicates rise from 2% to 15%. |
| The same, with couriers nominating each sender's first offer | *Model:* 39% | The same. |
| Cap each meeting at a multiple of what recent peers offered | *Model:* `warrel` 76.2% against 76.8%; no change elsewhere | It removed 1 point of junk and added as much empty space. |
| A courier takes at most 40% or 60% of its free space in a meeting | *Model:* `district` junk -4, empty +7 | Only 6 fast meetings remain on average, and the trip can end at any time. |
| A courier skips reports that their sender has held for over 3 days | *Model:* `district` 71.6% against 72.5% | The space mostly stays empty. |
| Rank a relayed report by how deep in its meeting it arrived | *Model:* -0.5 to 0 | Couriers take nearly a whole inventory, so order hardly matters. |
| Rank first the reports that other peers also offered | *Model:* Bluetooth +6, `district` -2 | Not built: a hostile peer sees the inventory and can echo the junk in it. |
| Stop promoting a report after 8 copies, to even out copy counts | *Model:* `warrel-route` -1 | It lowers `o`. |
| Cover reports that stay promoted for good | *Model:* Bluetooth 46% against 61%, others -2 | Each cover copy breeds more than one more. Cover now ends after two handovers on average. |
| Couriers gossip what they carry, 8 hours late | *Model:* `district` +2, `warrel-route` +2, with truthful gossip | Not built: it needs signatures that mark couriers, for 2 points. |
| The server tags every token at its first saved report | Simulator, one run: `district` 64.6% to 66.9% | Not adopted: `warrel-route` would need about 40 MB of tags on each phone. Limiting hostile phones to their paid junk gave only 69.9%. |
| A courier takes only one report with tagged tokens on a trip | Simulator: `district` +0.2 | The attacker avoids tagged tokens. |

## Wrong guesses

- Smallest first on Bluetooth. The attacker always has the smallest report. A lower fit threshold
  (0.7 of the link instead of 0.9) raised junk on couriers from 30% to 40% of the bound, because
  fewer honest phones then have a report that fits. Size is only a threshold, never a rank.
- That buffers limit `warrel-route`. Doubling them gave 3 points, and removing every hostile phone
  gave 5 (*model*). Couriers pick districts at random, so some districts wait a week while others
  are drained twice.
- That junk from a shared pool is the worst attack. Always-fresh double spends cost 1 to 2 points
  more, and are now part of `all`. With fast links, junk sizes of 1, 4 or 18 MB made no difference
  beyond noise, as the randomized rounding of the allowance intends. On Bluetooth 3 MB cost 2 points
  more. After the courier's fit threshold was lowered to 0.7, the worst size moved: 1, 2 and 3 MB
  gave 52.3%, 51.0% and 54.4% on seed 101. `all` now uses 2 MB there, repeated to a phone's next
  peers. The threshold was not tuned again against it.
- That the model was simply too hopeful about Bluetooth. Several rounds of tuning stayed near 45% on
  the full preset. The cause was a bug: an upload's fetch window of 0 bytes also stopped the paging,
  so couriers knew only 32 of the server's partials. The fix gave 9 points. Small cities hid it.
- That a smaller allowance had raised `warrel` to 78%. The attacker had taken its fast links for slow
  ones and used the weaker junk. With its test repaired the score is 76%. A gain that follows a
  change to the attacker needs a check of the attacker.
- That small cities predict the presets. With 2 to 4 couriers, `warrel` ranges from 71% to 82% over
  seeds, and the route scores up to 5 points too high.
- That an unfinished report on a courier is a small loss. It was 5% of cargo in `warrel`, and a
  quarter on Bluetooth (*model*). The two need opposite treatment: discard it where space is the
  limit, and finish it through the server where link time is.

## Departures from the starting design

- A courier that is more than half full, and whose links could fill it, discards a partial after an
  idle hour without uploading it. The sender keeps its copy, so no promise depends on the partial.
- The server lists its partials to enrolled couriers, as offers that are never fetched.

## The allowance after 0.1.0

Release 0.1.0 saved 51% on a quiet line of districts with no attacker, against 72% for `epidemic`.
Its allowance never exceeded 8% of a buffer, and a boundary between districts has only about 17 fast
meetings a day. Two signals now open every tier, in proportion to free space: few promoted reports
arrive (`quiet`), or receipts delete a large part of what the phone holds each day (`drain`). An
attacker can only close the first. No signal of attack is used, since an attacker would simply avoid
raising it.

The form was chosen by CMA-ES over a new abstract model (nine cities, a second for each evaluation;
within 2 points of the simulator except on the quiet line, where it was 13 too high). Constants were
then set by two-level regressions in the simulator. The search dropped a constant allowance for
ordinary reports and the refill term. A slow start over the first 25 meetings gained in the model and
nothing in the simulator, so it was removed.

Each row removes one mechanism, as a mean of two tuning seeds. `warrel` has 2,000 phones and one
courier, so its score is noisy by about 1 point; its other two columns are not.

| Removed | `warrel` | its off-phone | its relay junk | `district` | Lightly loaded line |
|---|---|---|---|---|---|
| Nothing | 72.1 | 76.5 | 16.6 | 67.7 | 44.6 |
| `cover` | 72.6 | 83.1 | 15.7 | 69.1 | 45.3 |
| `scarce` | 74.4 | 57.9 | 13.8 | 68.1 | 44.3 |
| `turnover` | 72.0 | 78.1 | 16.8 | 68.6 | 45.0 |
| `quiet` | 72.8 | 76.4 | 16.2 | 67.9 | 46.3 |
| `drain` | 72.3 | 77.0 | 16.6 | 67.1 | 27.2 |
| `claim-limit` | 71.9 | 71.3 | 17.4 | 67.7 | 43.4 |
| `tiers` | 70.1 | 70.9 | 19.1 | 67.9 | 44.0 |

`turnover` pays on the route, which is not in this table. `quiet` pays only with no attacker.

On the quiet line with no attacker, `drainDays` of 0.2, 0.6 and 1.5 gave 52.0, 61.5 and 64.8. Opening
everything from the first meeting gave 70.3. The final constants give 71.7 on seed 101.

Keeping the last tenth of a buffer for scarce reports lifted a small route's off-phone share from 89.4
to 92.3 at no cost in score. Ignoring handover claims on links that honest relays cancel was not
measured by itself; it is part of `claim-limit`.

**Tuning is exhausted.** With every constant fitted to one city alone, the model gains 2.2 points on
the route and nothing in `district`. Faster refill gained a point on 4,000-phone routes, but the full
preset scored 54.3 before it (seed 1) and 53.8 after it (seed 101), so that gain is not confirmed.

### The attack on the baselines was not adapted to tags

Tags at the first spend (journal/couriers.md) help every policy. The attack on `ember` was adapted to
them, and the attack on the baselines was not: it still prefers shared junk, which tags now stop. So
`spray-and-wait` rose from 51.7 to 63.8 in `district`, and overtook `ember` where hostile phones crowd
the couriers. A probe swapped the attacks, on seeds 1 and 2 of that city:

| | Shared junk | Fresh junk on untagged tokens |
|---|---|---|
| `ember` | 56.9 | **45.7** |
| `spray-and-wait` | **50.7** | 32.3 |
| `epidemic` | **41.8** | 29.1 |

Bold is what `all` does. The baselines' published scores are therefore too high in small cities. The
attack was left as it is, because the change was found while looking at a failed comparison and would
reverse it. It should be made for its own sake, with every baseline run again.

### Choosing the attack on the baselines

The rule was to take the attack that hurts the baselines most in cities like the presets, on a tuning
seed, and then to run every baseline again. Scores on seed 1, one run each. The three `warrel` cities
have 2,000 phones and one courier, and are noisy by a point or two.

| Policy and junk | `district`, 600 phones | Crowded couriers | `warrel` | Route | Bluetooth |
|---|---|---|---|---|---|
| `spray-and-wait`, shared | 52.8 | 50.3 | 20.9 | 49.9 | 11.3 |
| Fresh (chosen) | 44.5 | 34.7 | 19.9 | 35.6 | 10.4 |
| Fresh, with common tokens for couriers | 44.5 | 32.1 | 22.0 | | 10.5 |
| The whole attack on `ember` | 44.2 | 30.8 | 19.8 | 36.9 | 12.7 |
| `epidemic`, shared | 44.6 | 40.4 | 21.0 | 42.5 | 1.3 |
| Fresh (chosen) | 41.2 | 31.5 | 21.1 | 33.9 | 0.7 |
| Fresh, with common tokens for couriers | 40.0 | 28.3 | 24.5 | | 1.6 |
| The whole attack on `ember` | 40.0 | 28.0 | 24.2 | 35.6 | 10.0 |

`direct` changed only where couriers are crowded: 22.0, 20.9, 16.7 and 16.8 in the same order. Common
tokens hurt more there and less in `warrel`, because a baseline's relay takes as much as a courier and
so is mistaken for one. Fresh junk alone was chosen, which leaves the crowded city's baselines about 3
points too high.

On seed 101 the best baseline fell from 41.4 to 32.1 on the route and from 63.8 to 54.2 in `district`,
and stayed the same in the other two presets. `ember` now leads in the crowded city and the Haggle
trace. None of that is a gain of `ember`: only the attacker changed.

Fresh junk also made the full `FloodTest` exhaust its 2 GB heap, since 8,000 `epidemic` relays no longer
share their manifests. It keeps at least 2.4 GB alive, and `.ci/run` now gives it 12. Its workload and
assertions are unchanged.

## A quiet week before the captures

A network may be running before the blackout. Its relays then conclude that the city is quiet, and
opened 70% of their free space to any peer. To measure that, the first week's captures were removed
from a 28-day `warrel` of 2,000 phones. Score, off-phone share and relay junk on seed 1:

| The first week | Junk claims the best tier, as in `all` | Junk claims the ordinary tier |
|---|---|---|
| No meetings | 74.2, 75.8, 18.7 | 83.5, 78.8, 3.9 |
| Meetings between honest phones only | 73.4, 74.7, 22.6 | 74.5, 72.3, 27.0 |
| Hostile phones too | 56.1, 60.3, 57.1 | 51.6, 43.7, 80.4 |

The feared case, an open allowance on the first day of an attack, costs under a point. A week of attack
with no evidence costs 18 to 23, and `direct` scores 55.1 there. It was a wrong guess that an attacker
"can only close" the quiet signal: ordinary junk leaves it open. In a 600-phone `district` that week
cost no score, though relay junk rose from 29% to 48%.

| What a quiet relay opens | Best tier | Ordinary tier | Quiet line, no attacker |
|---|---|---|---|
| 70% of its free space | 56.1 | 51.6 | 66.8 |
| Its free space beyond half of the buffer (chosen) | 56.2 | 66.5 | 66.7 |
| Beyond three quarters | 57.7 | 72.8 | 64.2 |
| Nothing | 56.3 | 84.1 | 59.2 |

Over seeds 1 and 2 the change lifts the worse of the two attacks from 49.8 to 53.8, and its off-phone
share from 45.7 to 61.1. It costs the quiet line 1.3 points there and 0.4 on seed 101, which puts that
city 0.3 below `epidemic`. Five other cities and the presets moved by no more than their noise.

The loss under the best tier remains, whatever the quiet signal does. With no evidence, `o` is 0 in the
rule above, and the junk that relays draw as cover is all that they promote. Tying cover to something
that an attacker cannot supply was not tried.
