# Slow links

## The problem

`warrel-bluetooth` is the worst preset, and so the headline. A meeting moves 4.5 MB on average, and
reports are 2 to 20 MB. The first release scored 51.0%, with 29.7 points lost to junk and 16.1 to
unfinished reports. Its couriers took only reports under about 3 MB. Few honest phones have one, and
every hostile phone does. It also let an offer reveal its reporter, and when cover reports were added
to hide that, a small Bluetooth city fell to 24%: the credit for cover is earned by scarce reports,
and on Bluetooth nearly all scarce reports that arrive whole are junk.

## Method

Designs were first compared in a throwaway abstract model of the full preset: 12 seconds for a run,
receipts known everywhere after 0.8 days, no reports above the fit limit on relays. It gave 50.2% for
the released policy, against 52.6% in the simulator. Figures marked *model* come from it, on one
seed; differences under 1 point are noise. Constants were then set in the simulator on a half-size
city (`--phones 20000 --couriers 10 --grid 4x5`), seeds 1 and 2, where noise is also about 1 point.

*Exposure* is the share of promoted offers of evidence up to 6.1 MB that are the sender's own. The
aim is about two in three, as on fast links.

## The design

The rules are in `SlowLinkRules`. They apply while a phone's usual meeting moves less than 16 MB and
less than an eighth of its buffer.

Each row removes one mechanism, on the half-size city, seed 1, under the final attack.

| Removed | Variant | Score | Exposure | Off-phone |
|---|---|---|---|---|
| Nothing | | 57.5 | 65 | 39.9 |
| All the rules | `ember-no-slow-link-rules` | 19.2 | 14 | 23.8 |
| The shorter of two opposite transfers gets the whole link | `ember-no-serialization` | 51.3 | 83 | 48.1 |
| A fit limit of 1.25 meetings (0.75 instead) | | 52.0 | 75 | 46.3 |
| Couriers finish first, but only reports with a fifth fetched | `ember-no-finish-first` with `ember-no-started-fraction` | 55.4 | 65 | 40.0 |
| Promoted reports go smallest first | `ember-no-smallest-first` | 56.8 | 65 | 40.9 |
| Cover, drawn with a probability that grows with size | `ember-no-cover` | 61.9 | 100 | 46.3 |

Smallest first also reaches 12% more reporters. The optimum is flat: fit limits of 1.15 to 1.35 and
allowances of 0.6 to 1.6 meetings all gave 56.7 to 58.3, and a fit limit of 1.6 gave 53.7. The larger
allowance was chosen for its off-phone share (40% against 35%).

Other cities, as means of seeds 1 to 3. The release ran against its own, weaker attack. The last two
have 600 phones, 12 couriers and 14 days.

| City | Release | Now | `epidemic` | `direct` |
|---|---|---|---|---|
| `warrel-bluetooth`, full size, seed 1 | 52.6 | 57.4 | | |
| `district --wifi-share 0` | 36.5 | 41.1 | 2.4 | 12.9 |
| The same with `--min-report-size 10MB` | 21.4 | 31.2 | 0.3 | 5.8 |
| The same with `--hostile-share 0` instead | 40.6 | 47.1 | 21.7 | 12.6 |

With Wi-Fi Direct the rules change nothing beyond noise: `district` scores 68.2 with them and 68.3
without, and a 4,000-phone `warrel` 69.4 and 68.9. On the full preset they cost half as many radio
bytes again as the release, and reach 2,966 reporters against 3,203, since saved reports are larger.

### Steps on the way

| Step, half-size city | Score | Exposure |
|---|---|---|
| The released policy, under its attack | 52.7 | about 95 |
| Fit limit of 1.35 meetings, smallest first, cover drawn by size; junk of mixed sizes | 55.2 | 81 |
| The attacker adds prefixes | 53.8 | 82 |
| Twice the cover | 52.0 | 68 |
| The attacker makes its junk urgent (seed 2) | 46.0 | 71 |
| Couriers finish before they start urgent reports | 47.2, and 48.6 on seed 1 | 71 |
| An urgent report leads for 8 handovers only (later 1, on all links) | 50.3 | 70 |
| The shorter transfer gets the link; twice the allowance; cover lowered to match | 57.5 | 65 |

## Attacks added to `all`

| Attack | Cost | Defence |
|---|---|---|
| Junk of 2.2 to 4.4 MB instead of 2.2 MB | *Model*, 2 to 5 MB: 7 points where cover is matched by size | None: a hostile phone can imitate any honest one. |
| Urgent junk, which as cover led every offer list for good | 6 points | Urgency orders only a report's first handover, and couriers finish first. |
| Prefixes: a courier gets the start of junk that relays hold, and fetches the rest from them | 1.4 points with the defence | Only a report with a fifth fetched has priority. *Model:* +0.7 with or without the attack; a half lost 0.8. |

Junk of 2.0 to 3.1 MB, and junk repeated for 72 windows instead of 24, cost a further 0.2 and 0.7
points on seed 2. That is within noise, so `all` does not use them.

## Designs that lost

All figures are from the *model*. Its best design with the same exposure scored 56 to 58. The
first six rows faced junk of one size, which is the weaker attack.

| Design | Score | Why |
|---|---|---|
| No hint: each phone passes on its own small report, or else its newest | 26 to 50 | The first days' junk multiplies: 46% to 85% of cargo in the first week. |
| A lottery: only reports whose token hashes below a threshold are copied, with no hint | 29 to 46 | Hostile tickets are used up after 1 to 2 weeks, but fill 44% to 82% of the first. Wide copying then makes 11% to 39% duplicates. |
| The lottery, with tickets divided among couriers | 43 to 48 | Copies concentrate on a few winners, so a courier seldom finds one of its own. |
| The lottery as a filter on promoted reports | 45 to 51 | It thins honest reports as much as junk, and hostile phones still get 5% of meetings. |
| The server nominates started reports, and relays flood the remainder | 42 | 30% duplicates: every courier finishes the same reports. |
| The same, with each report finished by the courier that started it, or by one group of couriers | 48 to 57, with no cover | Duplicates fall to 1% to 11%, but 10% to 22% stays unfinished: upload, gossip and flood take days. Plain promotion with no cover scores 60 to 63. |
| Flooding nominated reports only where the link would be idle | 51 to 56 | The same trade of duplicates for unfinished reports. |
| Relays fetch from the end of a report, and offer their partials to couriers | +0.1 to +0.3 | A partial seldom covers a remainder that the courier needs. |
| Couriers prefer reports that earlier peers also offered | +1.2 against fresh junk, -0.3 to -1 against repeated junk | The attacker repeats. |
| Couriers take small reports after the first of a window | -6 | Small reports are the likeliest to be junk. |
| Couriers share the server's partials by hash | -1 for two groups | Duplicates fall by 2, unfinished reports rise by 3. |
| A slow start of relay intake | -0.5 | Couriers find as much less evidence as less junk. |
| Cover that ends after 25, 10, 3 or 1 handovers, as own reports then must | 54, 47, 35, 21 | A small report needs dozens of copies to be met twice. The short limits also drew more cover. |
| Cover matched to the size of the phone's own report | 53 | The two compete for one leading offer. The peer also sees which size to supply. |
| Cover drawn again each day | +3 | Rejected: an offer that persists is then the sender's own. |
| More cover in the first days, when exposure is highest | -6 to -11 | Those arrivals are mostly junk, and stay promoted. |

A lottery has a further flaw that was not measured. A report can be flooded from one seed only if
phones prefer young reports. Age is unsigned, and hostile phones seed 24,000 meetings a day, so seven
winning tokens a day would fill every relay's link.

## Wrong guesses

- That a lower fit limit costs only variety. It is the main cause of junk: the attacker's share of a
  size class is its 5% of meetings against the honest phones that have a report in that class.
- That sharing a link between two directions is harmless. The model gained 0 to 2 points from
  serializing transfers, and the simulator 6. The likely cause is that the model lacked oversized first
  copies, which seldom finish and hold half of the link. A count of handovers for each size exposed it:
  a 2.5 MB report was handed over in only about 14% of its reporter's meetings.
- That cover matched by size is free. It was, against junk of one size.
- That the first handover of a larger report delays the smallest one. Ranking both by size alone
  changed nothing.

## What stays missed

The goal of 75% is missed. On the full preset, seed 1, the couriers' trips hold 57.4% saved evidence,
20.6% junk, 17.2% unfinished reports, 1.8% duplicates and 3.0% overhead or idle time.

| Half-size city | Score | Junk | Unfinished |
|---|---|---|---|
| The default | 57.5 | 21.3 | 17.9 |
| No cover | 61.9 | 13.8 | 22.3 |
| No hostile phones | 71.9 | 0 | 21.0 |

- **Unfinished reports** keep this design below the goal even with no attacker. Every window ends
  inside a report, and a courier must meet another copy to finish it. A phone receives about 27 MB a
  day and the couriers 1,080 MB, so a phone can hold only about 2.5% of what they need next. Copying
  fewer reports more widely turns unfinished reports into duplicates, because couriers learn of each
  other's cargo a day or two late. The first days add to it: few phones have a report that fits.
- **Junk** has a floor. A hostile phone can imitate an honest one that has a small report. If 5% of
  meetings are hostile and at most half of the honest ones lead with an own report, junk is at least
  9.5% of relay intake, and more while few phones have a report that fits. That suggests a ceiling
  near 65% for this design. It is an estimate, and no bound on other designs.
- **Exposure** is two in three only on average, among offers that fit. Over all sizes it is 79% for
  promoted offers and 90% for scarce ones, since relays seldom complete a larger report. It is 81% in
  the Bluetooth `district`, and 86% in the preset's first four days (*model*).
- Almost no report above 15 MB is saved.
