# Reconciliation: what to offer, and which receipts to send

## Problem

A Bluetooth window holds 4.5 MB. The first meeting protocol sent pages of offers at 43 bytes each,
which is right for a buffer of 27 reports and useless for two sets of 100,000 that differ by 10:
finding the difference took 7 MB even at today's 35 bytes an offer. Its receipt inventory was one
digest and, on any mismatch, the whole list. Both also have to stay cheap in CPU, since a simulated
city has five million meetings.

Unless stated otherwise, the figures are from two real `Meeting` objects in virtual time, with every
message through the codec (`VirtualLink` in the core's tests). They count both directions, and leave
out the offers that led to a transfer.

## Source opened

`mapping.go` of [yangl1996/riblt](https://github.com/yangl1996/riblt), the reference rateless IBLT:
an element is in cell `i` with probability `1 / (1 + i/2)`, and the gap to its next cell is drawn as
`(i + 1.5)(1/sqrt(u) - 1)`. Ember takes that distribution and nothing else. The reference figures
below are the starting design's, not measured again.

## Held reports

Median and, in brackets, worst of 100 keys at 4,000 reports, 40 at 100,000 and 3 at a million. Each
run ended with equal sets.

| Held | Difference | Pages alone | Chosen | Reference RIBLT | Way taken |
|---|---|---|---|---|---|
| 27 | 10 | 1.6 kB | 1.6 kB | | List |
| 4,000 | 10 | 282 kB | 3.0 kB (3.3) | | IBLT |
| 4,000 | 400 | 268 kB | 8.9 kB (10.3) | | IBLT |
| 4,000 | 2,000 | 212 kB | 212 kB (228) | | Pages |
| 100,000 | 10 | 7.0 MB | 1.2 kB (1.49) | 0.67 kB | IBLT |
| 100,000 | 1,000 | 7.0 MB | 15.8 kB (19.7) | 56 kB | IBLT |
| 100,000 | 15,000 | 6.5 MB | 226 kB (280) | 841 kB | IBLT |
| 100,000 | 60,000 | 4.9 MB | 4.9 MB | | Pages |
| 1,000,000 | 10 | 70 MB | 1.2 kB (1.49) | | IBLT |
| 1,000,000 | 1,000 | 70 MB | 16.8 kB (17.6) | | IBLT |
| 1,000,000 | 15,000 | 70 MB | 257 kB (260) | | IBLT |

The bytes do not depend on the size of the set. The CPU time is linear in it.

**A cell is one `long`.** Forty bits of keyed hash and a 24-bit checksum, with no count field: the
decoder looks an element up in its own set to learn the side. That is 8 bytes against the starting
design's 12. The checksum alone would pass a false element in about 2% of large decodings (300,000
tests at 2^-24), so the element must also map to the cell that it was found in, and a false peel
undoes itself. A collision hides one report from one meeting, with a probability near 0.1% at a
difference of 15,000.

**The sketch estimates the difference.** A rateless stream tells the decoder nothing until it is
nearly done: early cells are all full. Streaming until told to stop wastes whatever the socket has
buffered, and doubling wastes up to half and takes ten round trips. Sixty-four 8-bit counters give
the size to 18%, and then 1.4 requests suffice on average.

**Pages decide, not the Hello.** An estimator in every Hello would choose perfectly, but it costs a
pass over both sets in every meeting, and most meetings in a city have little overlap. An unkeyed one
could be kept up to date for free, and 200 ground report IDs in one counter would then read as a
difference of 40,000. So the first page is the sample. Only its later half counts, because a policy
ranks new reports first. The price is time: with a small difference the first chunk comes after 3 or
3.5 round trips, not 2.

**Where pages win although they cost more.** At 75% overlap, reading every page costs seven times an
IBLT. But pages are paid for as they are used: 105 wasted bytes for each 8 kB report, 1.3%, and
chunks flow from the second round trip. An IBLT for a difference of 60,000 is 900 kB before the first
useful offer, a fifth of a Bluetooth window that can move only 500 of those reports. So the decoder
declines when the cells would outnumber half of its set.

**The first page of a large set has 6 offers.** Two pages of 32 are 2.3 kB, the whole of the 3.0 kB
row but 0.7 kB. They stay for ordinary phones, whose policy chooses among them.

Not built:

- *Short IDs in offers.* Keyed ones make the receiver hash every held and receipted ID in each
  meeting. Unkeyed 64-bit ones let an attacker censor some report with 2^46 hashes. A full ID is 0.4%
  of the smallest useful report.
- *A keyed list of the smaller set*, for a phone that meets a 32 GB courier which holds most of its
  previews. The difference is huge, so they page: at most 148 kB, on the meetings of 20 phones.
- *One frame for several fetches.* It saves 36 bytes for each 8 kB report. Control is 1.0% of a
  Wi-Fi Direct window full of such reports and 1.8% of a Bluetooth one; their manifests are 5.3%.

## CPU before the first chunk

The target of 200 ms at 100,000 held reports is missed. At first, timers around each call, in a new JVM on a
loaded machine: ranking 90 to 105 ms, hashing and encoding 86 ms, the same again at 76 ms on the side
whose sketch loses a crossing, skipping the held offers 60 ms, and the first manifest 30 ms. The guess
was that the JIT compiler explained it, but the next meeting of the same process is not reliably
faster. Each pass follows three pointers for each report. With 97% previews, which the policy ranks
lazily, a meeting without reconciliation took 119 ms.

A second attempt used a sampling profiler on the two phone processes. Every pass over 100,000 entries
cost 10 to 45 ms whatever it computed, because it missed the cache on each pointer and ran mostly
before the optimizing compiler had finished. So the changes remove passes and pointers. Times are the
profiler's, for one process; the gains were measured together, not one by one.

| Change | Before | After |
|---|---|---|
| List the IDs from the map's keys without reading entries, and read 64 IDs before hashing them | 93 ms | 31 ms |
| Keep each ID beside its element, and skip a report that the peer holds before building its offer | 79 ms | about 50 ms |
| Advance 64 elements through the IBLT in rounds, so that their square roots overlap | 65 ms | 49 ms |
| Hold the full reports in an array, not a linked set (the budget's pass, two meetings) | 46 ms | 32 ms |

Five alternating runs of the release and the new code, at a load of about 28 on 32 cores:

| Case | Release | New |
|---|---|---|
| Differing by 1,000, `epidemic` | 356 to 390 ms | 281 to 309 ms |
| No overlap, `ember`, new process | 241 to 298 ms | 219 to 264 ms |
| The same, next meeting | 171 to 213 ms | 156 to 217 ms |

The target is still missed. The largest item left is the ranking, about 90 ms in either policy, and
then class loading and the first use of each protobuf message, about 50 ms. A lazy ranking would
change the order of random draws, and so every simulated result.

Reading the benchmark also showed that only its phones called `LinkWarmUp`, so the first meeting of a
real `phone start` cost more than the published figure. That command now calls it.

Untried: a key made from a nonce in each Hello, so that crossing sketches need no second pass, and
handing the missing IDs to the policy, in place of filtering its whole ranking.

## Receipt inventories

Bytes of a whole meeting, with the handshake and without the batches:

| Streams | Differing: 0 | 1 | 10 | 100 |
|---|---|---|---|---|
| 1,000 | 509 | 1,375 | 7,581 | 22,057 |
| 10,000 | 509 | 7,185 | 62,599 | 213,823 |

One digest and then the whole list costs at least the last column for any difference. The 32 bucket
digests go in the Hello in its place and add no round trip. Ten times the IDs in the same streams
cost nothing more. Ten times the streams cost ten times as much once they differ; a stream begins
only when a server starts, so a second level of buckets was not built.

## Order of a backlog

The first version sent the newest batch first, on the guess that it names what a phone still holds.
That is wrong for a phone that was away: it holds reports from before it left. In a simulated
`district`, of the bytes that were captured before day 3, 5 or 8 and saved in the next ten days, the
oldest quarter of those days' receipts covers 50% to 59%, and the newest quarter 5% to 9%. Oldest
first also keeps an inventory at one range for each stream. Batches that answer an offer go ahead of
both.

The first version also sent 64 kB of receipts before any chunk. That is the whole of a 5 s window at
15 kB/s, so a phone with a backlog moved no evidence there. The burst is now 16 kB.

## When receipts outgrow their reserve

| Option | Fault |
|---|---|
| Refuse new batches | Every peer sends them again, and they are the ones that free space. |
| Drop old batches from the inventory | Every peer sends those again. |
| Drop them, but keep listing them | A replay is accepted, and nobody sends the batch that deletes it. |
| The same, with 8-byte summaries, and offers answered whatever the inventory says | Chosen. |

No bounded memory refuses every replay forever. The summaries make the horizon 2.5 times as long,
and beyond it a replay is paid for and undone at the next peer that has the batch.

## Bugs that the tests and the reading found

- A batch that the inventory listed was never applied again, so a report that had outlived its
  receipt stayed forever.
- Batches that a concurrent meeting had just delivered counted as a storm, and ended an honest meeting
  after 256.
- An inventory beyond 2,500 ranges was cut off, and the batches that the peer then sent again ended
  the meeting the same way.
- `computeWireBytes` built a protobuf for each message, 18% of a simulation.
