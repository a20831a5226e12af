# The server's store, batches and replication

## Problem

After a receipt the server has the only copy. It must take 20 couriers at disk speed, 2,000 previews
a second and 1,000 phones at once, start on a million reports in 10 s, and run as several servers on
a store that has no conditional write. Unless a figure says otherwise, it is from a shared 32-core
machine with a load average of 20 to 45, so only ratios within one run mean much. The current figures
are in `docs/server.md` and `docs/replication.md`.

## One object for each report

| Option | Verdict |
|---|---|
| Pack small reports into shared objects | Not built. A pack is not content-addressed, so a crash or two servers store a report twice, and `age` alone no longer recovers it. |
| Manifest as a header in the report's object | Not built: the object would not be an age file. |
| Manifests in the batch's object | Not built: a start would read about 4 kB for each report instead of 140 bytes. |
| A plain age file for each report; one object of manifests and one batch for each receipt batch | Chosen. |

I expected previews to need packing. They did not: concurrent `fsync` calls share ext4's journal
commits, and the first run gave 3,277 previews a second. Garage is different. It commits metadata
serially, and three 4-core machines took about 50 small reports a second at 8% CPU. Packing would
help there, and is the next step if previews arrive on Garage faster than that.

Partials are objects too, one for each run of chunks with the range in its name. On a server's own
disk they would be cheaper, but a courier that fails over in every short visit would never complete a
report. Transfers take no claim on a report, because a claim lets a trickling phone block a courier;
the price is duplicate bytes when two send the same report at once.

## When to sign

A batch costs 89 bytes and a signature check on 40,000 phones. A timer alone would give a lone
courier at 20 MB/s one batch for each report. Signing only at the end of a visit would delay receipts
by the whole visit at peak. So the timer runs only when 4 visits upload or 25 reports a second arrive.

## Throughput

Each change was measured by itself, at 0.4 to 0.6 of the benchmark's scale, in two rounds.

| Version | 20 couriers, MB/s | p99 to receipt, s | 1,000-phone case, share of couriers' rate |
|---|---|---|---|
| 64 writers, 128 queued reports | 2,069, 2,308 | 1.06, 0.97 | 58%, 62% |
| 32 writers, no queue, listen backlog 4,096 | 2,377, 2,386 | 0.71, 0.80 | 49%, 52% |
| and a sync every 2 MiB | 1,512, 1,652 | 0.46, 0.44 | 95%, 81% |
| a sync every 4 MiB instead (chosen) | 2,037, 1,892 | 0.52, 0.46 | 76%, 102% |

I first blamed dropped SYNs for the slow phones; the larger backlog changed nothing measurable. The
cause was that uploads which start together also end together, so the disk idled and then had to
sync everything. The early sync runs on the link's thread. On a background thread its failure could
be consumed there, and a later `fsync` would then report success for lost pages.

On an idle machine, alternating three runs of each, the first and the chosen version trade targets:

| Version | Couriers' share of the roofline | p99, s | Phones' share of couriers' rate |
|---|---|---|---|
| First (`49ab5b1`) | 88%, 86%, 90% | 1.70, 2.32, 1.75 | 73%, 77%, 80% |
| Chosen (`7e959c3`) | 60%, 84%, 67% | 0.55, 0.50, 0.49 | 102%, 111%, 98% |

The phones' own rate is the same in both (1.4 to 1.8 GB/s): their share rose because the couriers
slowed. So the early sync buys latency, not the throughput that the noisy runs suggested. Syncing
early only above 128 open uploads gave the couriers 103% and 106%, but a p99 of 1.3 and 1.4 s at a
load average near 60, and was dropped.

### Fetch slots instead of early syncs

Both misses were queues, by Little's law. A thousand phones all sent at once, so gigabytes waited in
socket buffers and the page cache. Twenty couriers with 256 open fetches each kept 5,000 previews in
flight. The early sync shortened one of those queues and paid in device flushes.

`FetchScheduler` bounds what has been requested: 48 slots, granted in order. A slot times out after
500 ms, so slow or stalled links hold back nobody for long, and couriers have their own 48. This moves
part of the wait to before the last byte. The benchmark therefore also prints the mean visit, 2.1 s
of the burst's 3.7 s; the released code does not print it.

On an idle 32-core machine, three rounds for each row unless it says otherwise:

| Version | Couriers, GB/s | Share of roofline | p99, s | Phones, GB/s | Share of couriers | p99, s |
|---|---|---|---|---|---|---|
| Released (`3d6ed83`), 12 rounds | 1.41-1.82 | 58-83% | 0.49-0.58 | 1.24-1.79 | 81-117% | 1.8-3.2 |
| Fetch slots (`af09398`) | 1.53-1.58 | 64-66% | 0.51-0.54 | 1.34-1.47 | 85-96% | 0.68-0.72 |
| with a sync every 8 MiB | 1.57-1.96 | 67-76% | 0.55-0.69 | 1.56-1.67 | 84-107% | 0.62-0.71 |
| with a sync every 12 MiB, 64 slots | 1.81-1.90 | 71-80% | 0.86-1.01 | 1.56-1.67 | 86-92% | 0.68-0.76 |
| with no early sync | 2.04-2.31 | 79-92% | 0.88-1.03 | 1.63-1.79 | 77-84% | 0.62-0.65 |
| and 12 writers | 1.83-1.97 | 82-89% | 0.65-0.75 | 1.51-1.62 | 77-85% | 0.38-0.58 |
| Writers weighted by 5 MB instead (`dc5ef3b`) | 2.00-2.28 | 83-91% | 0.65-0.70 | 1.61-1.87 | 80-83% | 0.44-0.58 |
| The same, 9 rounds on a busier host | 1.59-2.03 | 73-93% | 0.64-0.75 | 1.03-1.68 | 65-92% | 0.46-0.88 |
| by 8 MB | 1.89-2.08 | 85-89% | 0.75-0.83 | 1.60-1.72 | 79-91% | 0.53-0.69 |
| by 5 MB, 64 slots | 1.90-2.05 | 79-83% | 0.64-0.77 | 1.61-1.77 | 83-91% | 0.49-0.56 |
| by 5 MB, no directory sync (unsafe; a bound) | 1.96-2.31 | 78-88% | 0.67-0.76 | 1.82-1.87 | 81-93% | 0.52-0.55 |
| by 5 MB, shared batches (`5797088`, chosen), 9 rounds | 1.82-2.16 | 72-91% | 0.63-0.70 | 1.56-1.74 | 78-87% | 0.54-0.73 |

- Slots alone cut the phones' p99 to a quarter and gain no throughput. Dropping the early sync gains
  the couriers a third. Fewer writers give some of that back for 0.25 s of p99. The weight by size
  keeps 32 writers for previews; 96 gave those 7,343 a second instead of 6,798, and a p99 of 0.60 s
  instead of 0.41 s (90,000 previews).
- With slots, visits end one after another, and each end started a batch: about 150 for 1,000 phones.
  A visit that ends while others queue now waits 200 ms for a shared batch. Its gain in throughput is
  within the noise.
- The phones' share now misses in some rounds because the couriers became faster; their own rate did
  not fall. Skipping the directory sync shows that batching it could gain at most 8%. It was not built:
  a failed directory sync could not then be retried safely without renaming the files again.
- At a load average near 50 the phones' share was 44% to 93%. The handshakes took up to 4 s there, the
  first visits ended slowly, and one safepoint of the load generator took 520 ms. A fixed, pretouched
  heap did not help. The cause was not isolated.
- The previews' p99 of 2.8 s was mostly the shared machine. Idle, the released code takes 7,956 a
  second with a p99 of 0.84 s, against 8,253 and 6,974 with 0.64 and 0.99 s now: no measured gain.
- A C program on the shared machine suggested that a sync every 4 MiB costs nothing, which the idle
  one refuted. It also gave 256 KiB writes a third of the system time of 16 KiB ones, for at most 14%
  more throughput, and `O_DIRECT` 1.4 to 2.1 GB/s against 1.8 to 2.1. Neither was built.

## Issuing

The roofline is the two CRT exponentiations on all cores. BouncyCastle's `RSABlindedEngine` reached
69% of it, because it computes a modular inverse for every signature. The JDK's raw RSA cipher keeps
its blinding pair, also verifies each result, and reached 85% to 90%. On an idle
machine the two gave 71%, 70%, 83% and 86%, 86%, 83%.

## Invitations without a conditional write

Giving enrollment to one server needs an operator never to start two. Instead a server writes a
claim, lists the claims, and goes on only if it sees no other; then it records the enrollment, which
retries read first. Deleting a losing claim looked simpler, but a retry by the winner could then
delete its own claim and let the rival in.

That refused both phones for good when each server saw the other's claim. Servers now agree in rounds:
write a claim, list, adopt the leading claim, and decide once no other request is in this round or the
one before. My first design decided after one unopposed round. That is unsafe: a late rival sees both
claims, cannot tell that one has won, and can win the next round. A server must also write its own
claim before it advances, since a listing is no snapshot. An uncontended enrollment costs one more write
and listing. `EnrollmentsTest` runs 1,024 schedules, and each has exactly one winner.

## Conflict allowances at a start

Batches already carried the charges, for other servers. A start now replays them by the batch's time,
at an account's first use, when its limit is known. Charges since the last batch are still lost in a
crash; a write for each would let junk cost the store more than it costs the sender.

## Garage

Garage's configuration reference says that `metadata_fsync = true` means `MDB_NOMETASYNC` on LMDB and
`synchronous = NORMAL` on SQLite in WAL mode. Neither syncs the last commit. Ember therefore writes one
more object after each batch, and waits for it. That forces the next commit on at least one node that
has the batch. I did not measure whether batches are lost without it. A server that reads another's
newest batch writes it again before serving it, since a readable write may have missed its quorum.

The first run on three machines had `rpc_timeout_msec = 5000` and no `bootstrap_peers`. It was cut
short before its final check, but showed two faults:

- **A partition stopped all receipts for 25 s**, and a pause for up to 18 s. My reading is that a read
  asks two nodes and the third only after the timeout, until pings mark the silent node down. A visit
  began with about six such reads in turn, so couriers gave up first. Now the timeout is 1 s, a visit
  waits at most 1 s for its cache update, and each server has at most 12 reports in flight to S3.
  These three were changed together.
- **A power loss left a node with "Layout not ready"**, and it did not rejoin before the next node
  was killed. Garage's layout file had not survived. `bootstrap_peers` lets a node fetch the layout
  from the others, and a synced copy covers the loss of all three.


The second run, with those changes, lost nothing of 13,639 receipted reports. The worst 5-second p99
with one node down fell from 31 s to 23 s, which still misses 10 s, and the rate fell from about 50
to 40 reports a second. No layout file was lost in it, so the synced copy was never used. The command
that should have returned the erased node to the layout was wrong (`--replace` takes several values
and swallowed the new ID), so it never rejoined. With three nodes on one loaded disk, the 1 s
timeout failed a plain S3 client's writes, so `ember cluster start` keeps 5 s.

A fixed request timeout cannot tell a 100 MB upload from a hung node, and a blocked socket write has
no timeout at all. Hedged requests would double the load at peak. So a request that takes a second
triggers one shared probe, and is abandoned only if the probe fails.

## Latency and throughput on Garage

Garage 2.2.0's source corrected two guesses above. It pings every 15 s and drops a peer after five
failures, so a hung node stays in use for over a minute, whatever the ping timeout. And every PUT starts
with a quorum read, so writes wait for the RPC timeout too.

A probe on one loaded machine, with the S3 client alone and 2 s for each cell, separated the two limits:

| Requests a second | 1 thread | 12 | 48 |
|---|---|---|---|
| GET, 20 kB | 20 | 262 | 1,174 |
| PUT, 1 kB (inline in the metadata) | 17 | 255 | 322 |
| PUT, 200 kB | 21 | 96 | 100 |

Reads wait about 40 ms; Garage never sets `TCP_NODELAY`. So audit and export now use 48 threads, and
went from 70 to 80 reports a second (one shared machine) to about 400 (four machines). Writes are bound
by serial metadata commits, of which a PUT over 3 kB makes five before any index update, so more threads
gain nothing. Only packing would. It was again not built: the 5% of reports that reach two servers
in a fault run would be stored twice, and a released server could not read the bucket.

| Change | Measured |
|---|---|
| A visit's three cache updates run at once. Partials are deleted, and a phone's unknown batches checked, in the background. A batch's three PUTs open together, and each body waits for the one before. Small files overlap more while a node is down. | Together, on one machine with two pauses of 14 s, one run each: 2,407 to 3,440 receipts, p99 10.2 to 5.1 s, 33 to 8 second receipts |
| The same on three machines, with `rpc_timeout_msec = 1500` | Worst interval with one fault 24.8 s; 13,250 receipts, 1,210 of them second ones |
| The timeout back at 1,000, and the survivor that reads promptly is preferred | 15.1 s; 16,013 receipts, 758 second ones. The two were changed together. |
| Permits by size: 3 large files in flight for each server, not 12 | See below. The share of a plain client was 74% to 120% before and 66% to 86% after, at another scale and load. |

The documented setup had never run with reports of 2 to 20 MB on three machines. With no fault, 36
uploads of three blocks each queued past the RPC timeout: 200 reports took about a minute, at a p99 of
35 s. After a failed block Garage neither reads the rest of the body nor answers, which would hold a
thread for 10 minutes, and a GET ends early in the same case. Uploads now have a 10 s stall timeout and
downloads resume. With fewer permits, 245 reports took as long, at a p99 of 27 s. A 2 s RPC timeout
removed the errors but not the latency (31 s).

Both latency targets are still missed. With 160 reports outstanding and 45 stored a second, the queue
alone is 3.5 s. A courier on a hung server loses 5 s more, and one on a busy server also leaves after
5 s and joins another queue. A keepalive message would stop the second case, but a released phone closes
the link on an unknown message, so it needs negotiation. It is untried.

Second receipts come from those moves, and are harmless: the object is the same, no token counts as
spent twice (`ConflictTest`), and the archive uses the earlier batch. Avoiding them would need a claim on
each report, which a hung server would hold.

## Replacing a Garage disk

A later run, as processes on one machine, erased all three nodes in turn and lost none of 17,056
reports. The procedure as first written had four faults:

- `layout assign --replace` on the new node failed with "0 nodes match": it had no layout yet.
- The old layout version stayed "Draining", with the dead node's acknowledgement outstanding.
  `layout skip-dead-nodes` supplies it.
- The completion criterion, an empty resync queue and no block errors, held on a node with no objects
  at all. Later, the queue still had 9 to 69 entries on nodes that had their blocks.
- A second server given only the profile and keys refused `--store`. It also needs `s3.json`.

Under load with the default single resync worker, the first node had 123 of its 1,725 earlier blocks
after 112 s. Eight workers without tranquility copied about 12 of those a second under load, with
`garage repair blocks` doubling the queue. The other two nodes needed no repair, and copied about 600
blocks a second with the couriers paused. The second node was erased once the first had its earlier
blocks, before their file counts were compared. All three ended with 18,018 files.

Can a quorum that includes the empty node miss an acknowledged write? Five objects were written to A
and C while B was down. Then C was erased, A was stopped, and B and C were started:

| C returns with | GET and LIST at B | After A returns |
|---|---|---|
| A new ID | 503, also 30 s after `skip-dead-nodes` | Once the layout is stable, B and C alone return all five. |
| Its old `node_key` and layout, and an empty database | **404, and an empty listing with status 200** | B lists all five after `garage repair -a --yes tables`. |

So a lost disk is safe, because the node key is lost with it, and a kept key is not.
[stale-replicas.md](stale-replicas.md) has the fix.

On three machines, `garage layout history` reported a stable state when the new node had 5,181 of 8,060
objects, and the count then stopped at 7,903 until a repair. A repair started 3 s after a restart copied
nothing, because the peers had not reconnected. The criterion is now equal table counts, with the repair
repeated.

## Restores

A directory cannot tell that it is a copy. So a backup is made unable to start, the restore command
suspends what it might revive, and a receipt that the store lacks triggers the same suspension for
operators who use `cp`. Such a receipt is listed in the server's inventory but never served;
otherwise couriers would spend the start of every visit sending it again.
