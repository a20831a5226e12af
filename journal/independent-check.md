# An independent check of the promises

This check was made by a model that wrote none of the code under test. It is not an audit.

## Problem

Ember's own checkers share classes and assumptions with the code that they judge. A mistake in a
shared assumption, such as what a partial occupies on disk, passes both.

## What is promised

| Source | Promise | Judged by |
|---|---|---|
| Promise 1 | A receipted report is stored, once, and is byte-identical | Each new batch's reports exist when it appears; at the end, the Merkle root, `age -d` and `unzip` |
| Promise 1 | No phone sees a batch that the store lacks | Batches on phones' disks against those in the store |
| Promise 2 | A complete report leaves a phone only with a valid receipt | Directory listings every 30 ms; the signature, and the batch on that phone's disk |
| Promise 3 | Others' data and receipts stay within the buffer; a report within its tokens; a token pays for one held report | Allocated blocks and manifests, in every distinct listing |
| Promise 3 | A confirmed capture is never dropped, and its original is untouched | Command output against the store |
| Promise 4 | What a courier holds is saved, with short visits, a full disk or a shared token | Visits cut at 150 kB, after the faults stop |
| Phone | A repeated enrollment or capture neither loses nor gains tokens; no plaintext on disk or link; a wipe leaves nothing; a lost index loses no report | Token sums, a marker string, listings |
| Server | After a restore, no batch number is reused and each lost batch that a phone shows raises an alert | Every batch ever stored; `alerts/` |
| Commands | None hangs, crashes or prints a stack trace | Exit codes and output |

## Method

A Python harness outside the repository reads the formats from `docs/formats.md` and the phone's
file framing, with no Ember code. It runs a server, three couriers and five relays as real processes
on loopback, with 3 to 7 concurrent commands (capture, meet, upload, card export and import,
status), often several on one directory. Every link passes through a proxy that cuts, delays, stalls
or corrupts it at a random byte. Meanwhile it sends SIGKILL (also timed to a directory change),
SIGTERM and SIGSTOP, restores phones and the server from old copies, flips stored bits, deletes
indexes and fills tmpfs disks. One phone is restored after each capture, so it spends its tokens
many times. The seed fixes each thread's choices but not their interleaving.

The code of the buffer, meeting, ingest, phone storage and ledger was then read for sequences that
random faults rarely produce.

Five bugs were planted in the jar to show that the harness can fail:

| Planted bug | Violations in 72 s of faults | Promise |
|---|---|---|
| The server skips storing one report in eight | 34 | 1 |
| A phone deletes a report on handing it over | 115 | 2 |
| A token is accepted twice | 2 | 3 |
| Intake stops at three buffers | 14 | 3 |
| A phone withholds one report in eight from the server | 80 | 4 |

## Findings

| Finding | Found by | Fix and test |
|---|---|---|
| A killed phone was not charged for chunks written after its last checkpoint, so it could exceed its buffer. In the test, 15 kB was charged for over 800 kB. | The harness, in one of five runs: a courier above its limit. The cause was inferred and then reproduced. | A start probes each missing chunk of a partial and charges the written ones. `PartialChargeTest` |
| On a full disk, the first receipt batch that could not be stored ended the upload. Real processes escaped only when a chunk won the race against the batch. | Reading. A test even expected the exception. | The meeting goes on without storing the batch. `FaultyDiskDeliveryTest` |
| A read error in one report ended every upload at that report, and the order of an upload is fixed. With a lost index it also kept the phone from opening. | Reading | Only that transfer ends. `FaultyDiskDeliveryTest` |
| `phone start` on a full disk could not write its control file and never tried again, so captures and all other commands on that phone waited until it ended. | The harness, as timeouts in three of fifteen runs | It retries the write. `PhoneCommandsIT` |
| A peer that fetches a report repeatedly learns whether it is the sender's own. | Reading | Not fixed: the routing depends on promoting own reports. `docs/threat-model.md` states it. |
| `reconnectsDoNotReplaceTheLinkHistory` passed with its guard removed, and `cancelsOnlyOnALinkFarSlowerThanUsual` with a threshold of 0.99. | Mutating `LinkHistory` | Each has a further case, and now fails on those mutants. |

For the first finding, discarding the partial would have lost its progress at every kill, and Java
cannot punch holes. A chunk that starts with eight zero bytes escapes the probe; only junk does, and
its tokens still bound it.

Read but not reproduced: a persistent read error in a fragment of a partial on the server ends every
visit that offers that report.

The harness was wrong twice. It first passed the full-disk courier, because retries hid the failure;
it now counts any upload that a disk error ends. It also reported every preview as differing from its
original, because a preview's file name has a suffix.

## Counts

Two runs with 4 minutes of faults each, on commit 4ee77df, found no violation. Of three more
runs with 7 concurrent commands, one found none, and two met the control file bug and were stopped
before their final checks. The harness has not run since that fix. The table covers the first two.

| | Count |
|---|---|
| Commands | 1,624 |
| Faults | 853: 593 on links, 114 signals, 44 flipped bits, 37 phone restores, 27 full disks, 14 deleted indexes, 13 garbage connections, 11 server restores |
| Deletions, each with a valid receipt on that phone's disk | 2,799 |
| Distinct buffer listings | 3,493 |
| Saved reports decrypted and compared | 623, of which 207 are previews and 27 share a token |
| Receipted reports that a server restore discarded | 381; all 48 lost batches that phones held raised an alert |
| Captures whose copies a phone restore or a flipped bit destroyed | 97 |

The last two rows are losses that the design accepts, and that the threat model states.

## Fuzzing

Each target ran for 10 minutes under Jazzer on one core of a loaded machine. None found a failure.

| Parser | Test | Executions |
|---|---|---|
| Profile | `NetworkProfileFuzzTest` | 20,778,229 |
| Manifest | `ReportFuzzTest` | 395,088,514 |
| Payment | `ReportFuzzTest` | 58,712,216 |
| Metadata | `ReportFuzzTest` | 13,752,874 |
| Receipt batch | `ReceiptFormatFuzzTest` | 287,255,868 |
| Merkle proofs | `ChunkVerifierFuzzTest` | 13,088,344 |
| ZIP container | `UnsealerFuzzTest` | 720,930 |
| age file | `UnsealerFuzzTest` | 3,571,281 |
| Scenario tables and settings | `ScenarioReaderFuzzTest` | 1,702,428 |
| Contact trace | `ContactTraceFuzzTest` | 4,655,966 |

The container target is the weakest: the JDK's ZIP decoder was not instrumented, so it had little
coverage to follow.

## Not covered

Power loss (a killed process leaves its page cache, so a missing fsync would pass), the S3 store,
request lists, wrong clocks, and peers that complete the handshake and then misbehave. Reports were
at most 2 MB. The server is restarted before the final uploads, which refills its allowance for
conflicting reports.

## The repeat after the last fixes

Seeds 31 and 32 had stopped on one more bug: on a full disk, `ember phone start` never retried its
control file, so every other command waited for it. That fix was checked once on a tmpfs and has no
test in the repository. Both seeds then passed at f93d67f; docs/verification.md has the counts.

The change to `DiskFaultTest`, which had expected the full-disk exception, was read by a second
model. The test now requires in one meeting what it allowed two for, so it is stricter.

## The check of the changes since 0.1.0

A second model, which also wrote none of the product, repeated the check and added the S3 store.
It found no fault in the product. docs/verification.md has the counts.

| Change | Promise | Judged by |
|---|---|---|
| One sync for each report; fetch slots | 1 and 4 | The first harness, and reading. No run had more visits than slots. |
| Conflict allowances survive a restart | A restart refills nothing, and the delay ends | 55 conflicting reports: 51 saved, none more after a kill, then one every 36 s across further kills |
| Tags at the first spend; couriers refuse tagged reports | 4 | Restored phones in both harnesses, and reading |
| Every range of a partial is uploaded | 4 | Reading |
| The shorter of two opposite transfers gets a slow link | No deadlock | Reading |
| Reads at every S3 endpoint; leases | No audit, backup or list is short; no code is revived; no false restore alert | The second harness |
| The invitation race | Exactly one phone enrolls | Pairs of phones at two servers, also of different versions |
| The upgrade and the dashboard's index | What 0.1.0 stored stays whole | Audit, a continued bag, and a search for each original before and after |

| Harness | Seed | Commit | Result |
|---|---|---|---|
| One server | 41 | 97a9a74 | No violation |
| One server | 42 | 97a9a74 | **Six reports unsaved**; see below |
| One server, corrected | 42 | 97a9a74 | No violation |
| One server, corrected | 44, 45 | a679538 | No violation |
| Garage | 51, 52 | 97a9a74 | No violation |
| Garage | 53 | a274827 | No violation |
| Garage, with 0.1.0 throughout | 51000 | 3d6ed83 | 23 violations, as expected: a revoked code enrolled, one code enrolled twice, a short backup, false suspensions |
| `scripts/check-compatibility` | | a679538 | Passed |

The second harness lets only one node lose its database, since two may lose data by design. Its
hardest sequence stops one node, enrolls, revokes and uploads on the other two, and then stops one
of those and gives the other an old or empty database.

### The failure of seed 42

Six reports stayed on a restored relay, and each reused a token of a saved report. The harness
restarted the server to refill the allowance for conflicting reports, which a restart no longer
does. So the test was wrong. It keeps its rounds and limits, and now advances the server's clock by
30 minutes with libfaketime before its second and third round. A model that wrote neither the harness
nor the allowance change read the correction and found it as strict.

The repeat of seed 42 had another interleaving and never needed a refill, so it does not test the
correction. Two other runs do. The advanced clock released the four delayed reports of the case with
55, and the planted bug that withholds reports still failed, with 63 violations.

### The routing tests that changed with the policy

Of 22 bugs planted in the routing code, the routing tests caught all 18 in the policy for normal
reports, and none of the 4 in `PriorityRanking`. `PriorityRankingTest` now catches those. One bound in
`RelayIntakeTest` rose from 7 MB to 20 MB, and still fails if the warm-up is 25% faster.

### Found by reading

Given equal state, hints, order and handover claims do not depend on whether a promoted report is own
or cover. The state does differ in these cases:

| Case | Effect |
|---|---|
| An own report is never marked as conflicted | A promoted report with a tagged token is own. |
| A lost index resets every routing state | All cover ends. |
| A courier earns cover only by capturing, and urgent reports taken by priority are never cover | A courier that promotes a report has captured one, and a promoted urgent one is usually its own. |
| Cover must cross a link, and needs credit on fast ones | A promoted report that is too large for the phone's links, or on a new phone, is own. |
| A capture adds an original and its preview together | Cover for the two is independent. A cover preview also loses the top level one meeting sooner. |
| An arrival spends allowance and may be seen as a partial | A capture does neither. |
| Own bytes do not limit receipts, and own previews do not count for a courier's reserve | An overfull phone's receipts and a courier's fetches depend slightly on ownership. |

Promise 4 holds for every report that a courier has accepted. A courier that was recently full admits
one tagged report in four days, and one manifest from a hostile phone uses that admission. Under
attack, a restored phone's reports may therefore stay on it until they are requested or it uploads.

With two servers, the log can call a partial damaged when its fragments are only missing from a
listing. The upload is retried and nothing is lost. Commit d11fd4c corrected the message.

## The check of the remaining promises

### Problem

The two harnesses could only damage a link from outside, so no peer ever completed a handshake and
then misbehaved. Request lists, large reports, slow links, fetch slots, fragmented partials and tagged
reports had been checked only by reading. Random faults do not reach them: a phone needs four meetings
five minutes apart before its links count as slow, and a courier's refusal lasts four days.

### Method

A third model, which had written none of the product, listed the promises again from the README, the
docs and the starting design, and added:

| Part | Does |
|---|---|
| A scripted peer in Python | Noise NN and XK, offers, fetches and Merkle proofs, from `docs/protocol.md` and `docs/formats.md`. It pays for junk with an enrolled phone's tokens, whose stored layout came from the source. |
| A preloaded library | Shifts a running phone's monotonic and wall clocks. A courier's refusals are only in memory, so editing its state file would not do. |
| A shaper | Gives both directions of a link one rate, and ends it after 30 s. |
| Eight scenarios | Each asserts documented behaviour through the real launcher, while the first harness's monitor checks the disks. |
| Variants of both random harnesses | Reports of 2 to 20 MB and request lists; forged messages on one server; Uwazi exports and a rebuilt dashboard index on Garage. |

The documents were enough for the peer, with one surprise. A page of offers that encoded an empty
packed field, instead of omitting it, ended the meeting. The peer now omits it, as protoc's code does.

### Faults in the product

| Finding | Fix and test |
|---|---|
| `phone upload` counted only a whole report or a receipt as progress. With connections cut at 4.5 MB, it gave up on a 20 MB report, although the guide said that it resumes. | It also counts a rise in the chunks that the server's fetches leave out. `ServerFailoverTest` |
| The retry was immediate, and apparently reached the server before it had stored the cut transfer. Six connections moved 27 MB, and the next upload still sent 11 MB of the 20. | A round waits 1 s after a cut transfer. The next address within a round does not wait. |
| SQLite created the dashboard's index, which holds plaintext, with mode 0644. Its directory is private, so nothing was exposed in place. | A new index has mode 0600. |

Counting sent bytes as progress was rejected: a server that hangs also accepts a socket buffer of them,
so the rounds would need a fixed cap, and 100 MB at 4.5 MB takes 23. The model that found the first
two faults also wrote their fix. The scenario that found them passed unchanged afterwards.

Reading found that a courier forgets the server's chunks and its refusals when its process ends, which
`docs/routing.md` did not say. It also found that a courier short of space discards idle partials at
the start of the upload that could have carried them. No promise covers that, and it is unchanged.

### Faults in the checks

A model that had not written the corrections read all three, and accepted them.

| Failure | Cause | Correction |
|---|---|---|
| Waits of 13.6 and 15.3 s for a fetch slot, against a limit of 13 s | They were timed in a Python process with 1,500 threads. A second run timed them both ways: 4.4 s there against 1.5 s in a process with 20 threads, and 10.6 against 10.0 s. It did not reproduce the first figures, so the cause is inferred. | The same visits run in other processes, 40 more do the timing, and the limit is 11 s. |
| An upload reached the 240 s timeout, in a run with a planted bug | The new harness drew one cut offset for each command, of as little as 4 kB. It had relied on uploads giving up. | It draws from the same range for each connection, as the first harness does. |
| In the final run, seed 77 saved one of two requested reports on one trip | The check expected 3.8 MB of requests from one peer, and the documented allowance was 2.5 MB. The excess is granted at random, so seed 1 had passed by chance. | Three trips with one request each, for a report of median size. The old check requested the largest, which a courier favours anyway. |

### Planted bugs

The scenarios caught all 45 bugs that were planted in the jar, each with a violation of the promise
that it breaks. Bugs of one scenario often shared a jar.

| Scenario | Bugs | Examples |
|---|---|---|
| Requests | 8 | No signature check; a replay renews a list; an expired request deletes its report |
| Hostile peer | 8 | No check of receipts' signatures; no check of the price; a restart renews the allowance |
| Slow links | 8 | Both phones wait on equal transfers; a courier never starts an oversized report |
| Fetch slots | 3 | A queued visit is never granted; a queued visit ends as if it were finished |
| Fragmented partials | 3 | Only six ranges are uploaded; a cut upload counts as complete |
| Restored phone | 4 | A courier refuses for good, or never; a request does not lift the refusal |
| Sizes | 2 | The server ignores a ciphertext above 100 MB; a capture of one byte more passes |
| Operations | 9 | The audit skips content; a restore suspends nothing; `/metrics` needs no token |

Four first attempts did not give the expected violation:

- A forged list on a phone's disk, and a size limit that already refused the capture, failed the run
  with an exception. The first is now a violation, and the second bug was moved to the server.
- Never granting a queued slot broke only the limit on waits. Phones reconnect, so every report was
  still saved. The visit that ends as if finished left 673 unsaved.
- Without the flush at shutdown the check passed, probably because closing a link also signs its
  reports. A server that skips both fails it.

The large variant of the first harness caught three more: forged lists accepted, old lists accepted,
and reports above 15 MB ignored. No bug was planted for the additions to the Garage harness, nor for
every single assertion of a scenario.

### Final runs

Seeds 71 to 77 were fixed in advance, and 78 and 79 were added after the correction. All ran at
5ddf1e5, with a load average of up to 160 on 32 cores. docs/verification.md has the counts.

| Harness | Seed | Result |
|---|---|---|
| One server | 71, 72 | No violation |
| One server, large reports | 73, 74 | No violation |
| Garage, from 0.1.0 | 75 | No violation |
| Garage, from 0.2.0, large reports | 76 | No violation |
| Seven scenarios | 77 | No violation |
| Requests | 77 | **Two violations**, from the wrong expectation above |
| Requests, corrected | 77, 78, 79 | No violation |
| Conflict allowance; `scripts/check-compatibility` | | Passed |
