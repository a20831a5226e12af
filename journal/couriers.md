# Couriers

## The problem

After the first release, couriers in `district` carried 18 points of junk and 8 of duplicates and
left 12 unused. `warrel-route` left a quarter of its link time unused. This entry covers what a
courier and the server can do about that. [routing.md](routing.md) covers senders and relays.

## Method

Every figure is from the simulator, without previews, on seeds 1 to 9. Equivalent runs of three seeds
differ by about 0.3 points. *Small warrel* has 3,000 phones, 3 districts and 6 couriers. *Small
route* has 4,000 phones, 4 districts and 2 couriers. A *probe* is a throwaway patch that reads the
simulator's state, as an oracle or as a mechanism with no cost in bytes. The relay side was
redesigned during this work, so compare only figures within one table row or one table. Probes ran
on the first release's relay side.

## Where the losses are

Shares of `courier_trip_bytes`, from a log of every courier meeting on seed 1.

| | `district` | Small warrel | Small route |
|---|---|---|---|
| Junk in cargo | 19.3 | 18.3 | 14.5 |
| of which taken directly from hostile phones | 7.8 | 7.5 | 5.9 |
| Duplicates | 7.6 | 0.6 | 1.4 |
| Unused | 12.4 | 6.5 | 24.4 |
| of which the peer had nothing more that was new | 9.0 | 4.0 | 19.9 |
| and that in the first six days | 7.2 | 4.0 | 13.8 |
| of which slow links | 1.5 | 1.3 | 0.2 |
| of which overhead and paging | 0.1 | 0.1 | 0.3 |

A fast meeting moves 120 MB. On the route a relay holds 40 MB in the first three days, 118 MB in the
next three, and 210 to 260 MB later, of which the courier already has a tenth or more. So the unused time is
the relays' supply, and no choice of the courier fills it. Relays that copy ordinary reports freely
(`ordinaryShare` 0.05) gained 1.4 points there. Much larger allowances gained 1.1: unused time fell
by 7 points and junk rose by 6. A server-signed signal for such a regime was therefore not built.

## What each mechanism gains

Scores under `all`, with one mechanism removed (`--policy ember-no-NAME`), at commit 97812f8.

| Removed | `district`, seeds 1 to 6 | Small route, seeds 1 to 3 |
|---|---|---|
| Nothing | 69.4 | 57.1 |
| `spent-tags`: the server tags a token only at its second spend | 68.0 | 56.9 |
| `tag-refusal`: tagged reports fill up to 5% of a courier | 68.7 | Not run; the buffer rarely fills |
| `spare-slow-links`: a courier skips every slow link | 69.2 | 55.6 |

### Tags at the first spend

Hostile phones in `district` own 12.5 GB of tokens and spend each about eight times. The server now
tags the tokens of each saved report, so a second spend is recognized before a courier carries it.

| Probe, `district`, seeds 1 and 2 | First release's attack | Shared tokens for couriers | The same, and no double spends for relays |
|---|---|---|---|
| First release | 66.7 | 66.8 | |
| Couriers refuse tagged reports, and relays take at most one | 67.0 | | |
| Tags at the first spend | 68.3 | | |
| Those tags, and couriers refuse tagged reports (**chosen**) | 69.7 | 68.8 | 69.3 |
| The same, and couriers bring the server every manifest that they are offered | 72.3 | 71.7 | 69.3 |

Collecting manifests looked like the best idea. But an attacker who is caught at every double spend
stops making them, and 12.5 GB of paid junk costs nearly as much. Against the best reply it gains
0.5, for a new message and a ledger of unsaved manifests, so it was not built. At 97812f8 an attack
with no double spends scores 68.7 and `all` scores 68.8 (seeds 1 to 3): tokens have no more to give.
The chosen row's first column gave 69.7 also with relays limited to one tagged report.

The best reply found is in `all` (`CourierJunk`). Junk that a courier takes is delivered and gets
its tokens tagged, so all hostile phones use the same few tokens for couriers. It costs 0.4 to 0.9
points. In small warrel it seemed 0.4 weaker than the plain attack, so it starts only once a tenth
of the pool is tagged. Shuffling the shared tokens changed nothing.

Costs and limits:

- Every phone stores every tag. Tagging everything would take tens of megabytes in `warrel-route`,
  so a server tags at most 8,192 first spends a day (2.8 MB in three weeks), and none before it has
  seen a double spend. Shorter tags would need a batch format that released phones reject.
- The tags gain nothing where hostile tokens far exceed what couriers carry, as in `warrel`.
- The dashboard took every tag for a conflict. The stored batch now counts its first-spend tags.
- A phone restored from a backup loses priority at its first reuse of a token, not its second. A
  courier whose buffer fills still takes one tagged report in four days; any other takes its 5%.

### Slow links

In a city with both radios, a courier skipped Bluetooth meetings or took reports that fit them. Under
`all`, 60% to 70% of relayed bytes in reports of 2 to 5 MB are junk. It now starts an ordinary report there while at
least half of its buffer is free, and a later trip fetches what the server lacks. If the buffer
fills, the partial is discarded as before.

| `district`, seeds 1 to 4 | Score |
|---|---|
| Before | 68.8 |
| Skip the server's chunks, also where space is the limit | 69.0; 69.3 with no preference for those reports |
| Start reports on slow links while half empty | 69.1 |
| Take small reports on them instead | 69.0 |
| Both of the first two (**chosen**, with no preference) | 69.4 |
| The same until 70% or 80% full | 69.4 |

Small warrel went from 78.7 to 79.0, and small route from 58.1 to 58.7. Without its preference for
started reports the route fell back to 58.1.

The attack on skipping is to put scattered chunks of honest reports on the server. The rest then
needs more ranges than one fetch has, and all cargo counts against the share for partials. So a
courier skips at most five ranges and, where space is the limit, only if that saves a fifth of the
report. Unit tests cover this. It is not in `all`, whose hostile phones keep only five honest reports.

## Designs that lost

| Design | Result | Why |
|---|---|---|
| Couriers sign lists of their cargo, and relays gossip them | Probe: `district` +2.4 alone and +3.5 with tags; small route +1.4. Relays that also skip listed reports add nothing. | Not built, though it is the largest gain left. The lists give each courier a pseudonym that hostile phones can follow through the city, and a seized courier can suppress chosen reports. Hostile phones could forge unsigned lists. |
| A courier takes last the reports that an earlier peer offered (commit 5ab7ebc) | `district` +0.5 on seeds 1 to 6 and +0.4 on 7 to 9; small warrel -0.3, and its ratio of large to small reports fell from 0.67 to 0.63. Exempting promoted offers: +0.2 and -0.1. | Duplicates fall by up to a point, but junk is also offered only once, and rises. |
| The same, and skip them when 40% or 70% full | -1.1 and -0.4 against taking them last | The trip often ends first. |
| Prefer reports that an earlier peer offered | Not run | They have half the junk (14% against 28%) and more duplicates (28% against 18%). |
| Ration a meeting by the trip's supply | Not run | A trip ends at a random time, after six more fast meetings on average, so free space is worth 0.6 to 0.9 of an average report. The tail of an honest inventory is worth about as much. |
| A courier hands its cargo to relays | Not run | Each copy is a duplicate. |

## What stays missed

| Saved share of `bound_bytes` | `district`, seeds 1 and 2 | Small route, seed 1 |
|---|---|---|
| First release, under `all` | 66.7 | 59.2 |
| Oracle: couriers skip duplicates | 69.4 | |
| Oracle: couriers skip relayed junk | 71.8 | |
| Oracle: couriers skip all junk and duplicates | 76.1 | |
| No hostile phones | 76.8 | 64.3 |
| The same, and couriers skip duplicates | 80.7 | 65.9 |
| The same, and relays copy every tier alike | 81.1 | 68.8 |
| Maximum flow over the whole trace: an upper bound for any policy | 96.7 | 96.2 |

The flow network has a node for each honest phone at each of its events, links of their capacity,
couriers' buffers and unlimited relays. It knows the future, so it is hardly tighter than the courier
cut and does not prove the targets unreachable. The oracle rows say more: with those relays, a
courier that knew every junk report and every other courier's cargo would still miss 78% in
`district`. Junk that it leaves behind fills 56% of relays' buffers.

Duplicates follow from the backlog. A report stays on offer for over a day after a courier takes it,
and a day's deliveries are about a sixth of the backlog, so a quarter of the evidence on offer is
already on its way. Each gain shrinks the backlog and raises that share.

## Wrong guesses

- That removing junk from cargo turns into score. An oracle removed 13 points of junk and gained 5.
- That the unused link time on the route was partly the courier's fault. Overhead, paging and slow
  links together are half a point.
- That three seeds can confirm one point. The offer history showed +0.9 on three and +0.45 on nine.
