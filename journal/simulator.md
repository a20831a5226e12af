# The simulator

## Problem

`warrel` has 5 million meetings and 19 billion chunks. The routing work needs hundreds of runs, each with the production state machine, every byte charged, and one result for any thread count.

## Runs of chunks

A real link polls one 16 KiB chunk at a time. The simulator polls whole runs, which changes behaviour in four ways unless the link repairs them.

| Effect of a whole run | Repair |
|---|---|
| A `Cancel` arrives after the sender has handed over the whole report, so each refused double spend would cost 20 MB instead of a round trip. | The link cuts the run at the current chunk and sends the `Unavailable` that a real sender would. |
| A `Fetch` or `Stored` waits behind a run, which idles the other direction. | Control messages interrupt a run; only manifests, chunks and `Unavailable` keep their order. |
| The receiver asks for the next report only when the run ends: one idle round trip for each report. | The last round trip of a long run is a separate frame. |
| A policy that measures the link sees nothing until the run ends. | Runs last 0.3 s at the start of a connection, and while receipts or other connections compete. |

Two designs were rejected on paper. Runs of a fixed 0.5 s need 60 events for each Bluetooth meeting. Ending each run where the other direction's run ends degenerates to runs of one round trip when both sides send.

`LinkModelTest` runs the same meetings with runs and with single chunks: radio bytes, stored bytes and the end time agree within 1%.

One guess was wrong. The short runs first ended 1.5 s after the handshake. At byte scale 0.05 a single Bluetooth chunk takes longer than that, so the receiver could not cancel early and the simulator sent twice the testbed's bytes. Runs now also stay short for the first 16 chunks.

## Determinism

Each event is a task on one or two nodes, and depends on the previous task of each. Tasks run on a fork-join pool in rounds of 50,000. Server visits overlap, so each task of the server advances all open visits in order of time, and a visiting courier's tasks count as the server's.

Three things are shared, and none can leak timing. The verification cache stores results of a pure function. The batch catalog is filtered by the batches that a phone holds, and a batch is added before any phone can hold it. The junk pool is computed from token numbers. Hostile phones share nothing that they learn during a run; that would need a barrier, and it makes the `replay` attack weaker than a fully colluding one.

## Speed

Profiles of 4,000 phones, 21 days, the `ember` policy, on a loaded machine:

| Change | Share of samples before | Result |
|---|---|---|
| One flat table of receipts and tags, in place of two concurrent maps of boxed keys | 14% | The lookups fell to about 6% (in a profile of `epidemic`). |
| Wire sizes by arithmetic, in place of building each protobuf | 18% | About 2% (same profile). |
| Parallel collector in place of G1 | | 181 s of CPU against 199 s; one run each. |
| Transparent huge pages | | 182 s against 181 s. Not used. |

The rest of the profile is flat and bound by memory latency: each meeting touches a few hundred cold buffer entries. The largest item left is 7% in comparing report IDs during hash probes. Keying the buffer by 64 bits would remove it, but an attacker can find such a collision with 2^32 hashes, so the phone would need a second path for it.

With previews the same city takes about 270 s of CPU, and the profile is as flat: no line has more than 7%. Each pair below ran side by side on a loaded machine, once, and gave identical result files.

| Change | CPU before and after | Note |
|---|---|---|
| Reconciliation reads no buffer entries, and the deletion checker tries the last batch first | 295 s, 284 s | The guess was 15%, from the samples in those lines. The old pass had been warming the cache for the next one: applying receipts rose from 8% to 18%. |
| Also a Bloom filter before the buffer's map, and a flat table of honest IDs | 261 s, 240 s | Both rows together. The filter needs no second path for collisions, and keeps the map's order. |
| Transparent huge pages, again | 251 s, 233 s | Not used: one run, and the earlier one showed no gain. |
| Not copying the policy's state after each meeting | | Not built: the copy and comparison are 0.26% of the samples. |

Drawing junk for hostile phones is the largest item left, at 15%. It picks each offer at random from the whole pool, so a cheaper draw would change the results.

The goal was one minute for `warrel` on 32 cores. docs/simulator.md has the measured times.

## Checkers

The checkers run online, since a recorded history of `warrel` would hold hundreds of millions of events. Planting bugs found one hole in them: the quota checker took a report's size on disk from the verified summary, so a phone that charged half the price passed. It now applies the profile's formula to the manifest's own bytes.

The random histories found no violation in the product.

## Against the abstract model

The starting design's model had no control bytes and only paid junk. Seed 101, at the tag `baseline`; each cell is the score in percent in the model, then `paid-junk`, then `all`.

| | `warrel` | `warrel-route` | `warrel-bluetooth` | `district` |
|---|---|---|---|---|
| `epidemic` | 34, 23.9, 24.5 | 37, 36.8, 31.0 | 38, 1.3, 1.0 | 63, 58.2, 45.8 |
| `epidemic-evict` | 47, 34.9, 35.2 | 26, 25.2, 24.3 | 39, 0.6, 0.5 | 66, 53.4, 40.4 |
| `spray-and-wait` | 37, 28.0, 27.5 | 50, 52.6, 41.4 | 24, 7.9, 8.9 | 75, 69.8, 51.7 |
| `direct` | 55, 49.6, 49.7 | 22, 22.6, 22.6 | 13, 12.1, 12.5 | 43, 42.1, 42.0 |

`direct` agrees within 6 points everywhere, and every policy within 3 on `warrel-route` under `paid-junk`. That supports the link, the bound and the courier logic. The differences are where relays copy junk.

- **`warrel-bluetooth` is far lower.** A window carries 4.5 MB and the mean report has 11 MB. The attacker spends much of its quota on junk of 1 and 2 MB, which completes in one window and is forwarded, while evidence stays partial and is not. Junk takes 97% of relayed bytes. With 4,000 phones, `epidemic` scores 1.3% under `paid-junk`, 8.7% if reports are as small as the junk, and 17.7% with no attack. In that last run 80% of the evidence on couriers is in incomplete reports. So junk explains about half of the gap to 38%. The other half is unfinished transfers; we do not have the model, so we cannot say how it avoided them.
- **`warrel` is 9 to 12 points lower.** Junk takes 81% of `epidemic`'s relayed bytes against the model's 64%, and 53% of the couriers' buffers. The same advantage of small junk on the Bluetooth half of the meetings is the likely cause; it was not isolated.
- **`district` is 5 to 13 points lower under `paid-junk`, and 12 to 18 more under `all`.** Its 50 hostile phones hold only 12.5 GB, all of which is delivered and receipted before the end. Double spending, which the model lacked, keeps the junk coming. In `warrel` the 500 GB of paid junk never runs out, so `all` adds little. On `warrel-route` the couriers clear it, and `all` costs the copying policies 1 to 11 points.

Nothing was tuned to these figures.
