# Cover for reporters

## The problem

No field may reveal that a phone is a report's reporter. In release 0.1.0, 94% to 98% of marked offers
were the sender's own. Cover also ended after two handovers and own reports never did, so ten fetches
made a peer certain. But preferring own reports is the only defence against paid junk
(journal/routing.md).

The conflict is not one of encoding. A hostile phone can act as any receiver. If a share `p` of what
honest relays take is the sender's own, then the attacker's guess is right with probability `p`. And
junk's share of intake is at least `h / (h + (1 - h) p)` for a hostile share `h`. So the task is to
choose `p`, and to make sure that probing cannot raise it.

## The design

Own reports and cover have one state machine: promoted for good, and scarce until the first
handover. `CoverSelector.isOwnOrCover` is the only test of ownership that affects an offer. A test
lists offers and replies to claims with each assignment of ownership, and expects no difference.

A relay earns credit for cover from the scarce bytes that it takes, and spends it on later peers'
reports. Each promoted report is scarce once, so cover keeps a fixed ratio to captures with no
estimate of the city's rate.

The simulator measures the result (`reporter_exposure`). It also measures a guess that needs no field:
that the first phone seen with an ID is its reporter. That is right 61% of the time in `warrel`, and
96% under `epidemic` (*model*). The default aims to make the hint no better than that guess.

## The price

Full `warrel`, seed 1, with allowances from before the last retune:

| `coverRatio` | Score | Off-phone | Relay junk | Own, of promoted | Own, of scarce |
|---|---|---|---|---|---|
| 0 | 73.6 | 83.4 | 18.0 | 99 | 99 |
| 0.28 | 72.1 | 78.2 | 18.7 | 62 | 67 |
| 0.4 | 71.5 | 75.5 | 18.5 | 52 | 58 |

Allowances suited to no cover gave 73.3, 81.0 and 13.2 in a 2,000-phone city, where the best with cover
was 72.4, 75.4 and 14.5; the full preset has about 2 points more junk than those two seeds. The default
is 0.33. At 0.6, under half of marked offers are own, but off-phone falls to 70.6.

Off-phone of 75% and relay junk of 15% could not both be had with cover. In two other small cities the best
pairs ran from (73.6, 16.3) to (77.9, 19.3). Off-phone was chosen, because it is evidence that survives an arrest.

Junk earns credit too, so an attacker that sends less raises exposure: with junk in the ordinary tier
only, by 3 points in `warrel` and 7 in `district`. An attacker that only listens was not measured.

## Options tried

*Model* figures are from an abstract model of `warrel`, each after a CMA-ES search unless marked.

| Option | Score | Off-phone | Relay junk | Own | Verdict |
|---|---|---|---|---|---|
| *Model:* no cover | 77.1 | 75.8 | 13.5 | 98 | Breaks the rule. |
| *Model, not tuned:* each scarce arrival is cover with probability 0.55, as in Crowds | 69.3 | 65.0 | 27.6 | 73 | Junk always claims scarce, so half of it is promoted. |
| *Model, not tuned:* one cover report for each own capture | 73.2 | 71.1 | 20.6 | 77 | A phone that promotes anything has captured something. Kept for couriers only. |
| *Model, not tuned:* credit from scarce arrivals, spent on later peers | 73.2 | 67.3 | 21.2 | 71 | **Chosen.** |
| *Model:* that, at three levels | 73.2, 71.7, 70.5 | 73.5, 72.7, 67.8 | 19.4, 22.0, 23.9 | 72, 63, 53 | Each step costs something. |
| *Model:* no hint at all, and a flat allowance | 71.3 | 64.6 | 16.4 | 55 at the head | First copies starve, and the order still leaks. |
| *Model:* a shared coin, so that a black hole's claims count no more often than honest ones | 0 | +2 | 0 | | Needs a commitment in the handshake. Not built. |
| Cover only from a meeting's first 12 MB | 0 | 0 | +0.8 | | Favours small junk. |
| Mark the whole backlog as scarce | 0 | 0 | 0 | +6 | Busy reporters stand out. |
| Promoted reports in uniform random order | -1.7 | -0.5 | +3.1 | | Small junk leads as often as a large report. The order now favours size. |

Promoting a report that the phone already holds was not run: hostile phones see each inventory every
two days, so they would know it for cover. Couriers that prove their role, and so could be told more,
would be targets.

## Urgent reports and previews

An urgent report was scarce until its receipt, and 9 in 10 of those offers were own. More cover for
them is nearly all urgent junk: a probability of 0.1 left 75% own and raised relay junk from 16 to 21.
Drawing cover as for normal reports, and staying scarce for 24 hours, raised it to 29. So an urgent
report now only goes first for its first copy. With 4% urgent reports, they were saved 1.27 times as
often as normal ones, against 1.32 before.

Previews kept the top level with probability 0.03, 0.06 and 0.1 for 83%, 70% and 55% own, with no
loss of previews saved.

## Wrong guesses

- That the first results in the simulator, with relay junk under 14%, were real. The attacker took a
  link for slow until a peer had taken 12 MB, which the smaller allowances prevented, and so it used
  its weaker junk. It is now told the link rate. It also leads with large reports.
- That cover had caused the rise in relay junk. With none, the share was still 18.0: hostile phones get
  the scarce allowance at every meeting, and buffers held less evidence.
- That the model's exposure carries over. It was 10 to 14 points too high.
