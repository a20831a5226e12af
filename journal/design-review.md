# Design review

A model that wrote none of the code read every main source file, about 49,000 lines, against the
project's style: one term and one place for each concept, one job for each file, dependencies that
point one way, and no plumbing that a library has. It also ran a duplicate finder, and scripts that
list declarations without a caller and tests without an assertion. It did not read the tests in
full, and it ran no new experiment on the protocol.

The reading found no bug that loses a report or gives a wrong result. That is weak evidence: a bug
in how a courier pages through the server's partials was in the code that it read, and a simulation
found it in the same hour.

## Fixed

### Guarantees

| Finding | Fix |
|---|---|
| The card importer listed offers through a `SignatureVerifier` that accepted everything, so phone code held a `VerifiedManifest` that nothing had verified. It used only the summary. | `ProfileManifestVerifier.summarizeManifest` returns the summary alone. `ArchitectureTest` allows one implementation of `SignatureVerifier` outside the simulator. |
| `BatchSigner` returns a `VerifiedBatch` whatever its `Signer` does. | `ArchitectureTest` keeps `BatchSigner` out of every package that runs on a phone. Making it verify its own output was rejected: the verifier is injected too, so that would only move the gap. |
| Two spreadsheet formula escapes. The invitation table's missed a formula after a space or a semicolon. | Both use `SpreadsheetCells`. |

### Concepts in several places

| Concept | Copies | Now |
|---|---|---|
| What a fault does to a process and its links | simulator, testbed | `ProcessStatus`, `FaultAction` |
| The stored number of a report kind | profile, offers (by ordinal), phone index | `ReportKind.getCode` |
| A stored batch as body and signature | phone, archive | `SignedStatement.encode` |
| A progress listener and its bar | server, archive | `Progress`, `ConsoleProgress` |
| A meeting's non-zero refusal counts | phone, command line, testbed | `MeetingStatistics` |
| An intake that fetches nothing | card, load generator | `Intake.NONE` |
| Issuing tokens for a benchmark | server, testbed | `LocalIssuer` |
| Sizes for people, JSON output, daemon threads, `/proc` sizes, the hash of a byte string | 2 or 3 each | one each |

A simulation of 120 phones with 91 fault rows wrote byte-identical `summary.json` and `reports.csv`
before and after the fault model was merged.

### Dependencies, plumbing and names

- Rosters and S3 credentials were read by classes of the simulator. Those are now `ember-table`.
- `ember cluster start` needed the testbed to find `java`. Process helpers are in `server.process`.
- `ReportKind` made a package cycle that `ArchitectureTest` ignored. It is now in `network`.
- `ParallelIo` also made threads, and `StatusText` also formatted sizes and JSON. Both were split.
- Text decoding chose a charset from the byte order mark. It is now SnakeYAML's `UnicodeReader`, an
  odd source, but it decodes UTF-8 and UTF-16 in one call and throws on invalid bytes. Dropping UTF-16
  would refuse a spreadsheet's "Unicode text" export.
- Two recursive deletions became Commons IO's.
- Five members had no caller, and `Ledger.findConflictingReports` had only a test.
- Metaphors became technical terms (vault, stranger, workbench, sound, set aside, farewell), and
  three names that each meant unrelated types were made distinct.

## Left

| Finding | Why |
|---|---|
| Routing has its proportional grant in two classes. | One draws for every report and the other only for a large one, and a change in the order of random draws changes every published score. |
| The server and the testbed each have a `Measurement` and a roofline. | Their figures and targets differ; a shared type would hold little. |
| The simulator's `Units` formats sizes as well as `ByteSizes`. | Charts need three significant digits and a choice of unit. |
| Request lists are stored signature first, batches body first. | Changing a stored format gains nothing but symmetry. |
| `MeetingRunner` and `LinkSession` both drive a meeting. | One blocks on sockets, and the other lets the testbed run in virtual time. They share the channel and the codec, but the testbed's meetings do not exercise `MeetingRunner` or its timeouts. |
| `Phone` is about 350 lines. | It is the embedding API, mostly Javadoc and delegation. |
| A few public accessors and constants serve only tests, and `FakeDisk` is in main sources. | Tests of several modules use them. |
| `World`, `City`, `Station`, `PhoneParts` and "cargo" are not technical terms, and several packages each have a `ReceiptIndex`, `DiskObserver` or `ReportPage`. | Most are package-private, and "cargo" is in the routing settings and the docs. |

## Second review: the changes since 0.1.0

Another model, which wrote none of them, read every change to main sources since 0.1.0 (about 5,200
added lines), the whole `routing` package, and the docs other than the README and the pages on
routing, threats, previews, the simulator and the testbed. It ran the duplicate finder, a link check
and `scripts/time-commands`, whose times were close to the documented ones. It did not read the new
tests, and ran nothing against S3.

It found no bug that loses a report. It checked the claim election and the read leases only by
reading, which is weak evidence for a distributed protocol.

Published scores were being computed, so no fix could change a simulation. Four runs of `district
--phones 200 --couriers 4 --days 5` wrote byte-identical `summary.json` and `reports.csv` before and
after: with previews and requests, without previews, and twice with `--wifi-share 0`.

### Fixed

| Finding | Fix |
|---|---|
| A policy state whose first byte was 0 or above 127 was read as valid, and version 1 was read only through the handler for truncated input. No test covered version 1. | Each version is read explicitly, and tested. |
| Three classes counted close connections as one meeting, with two copies of the interval. | `MeetingCounter` |
| A policy had four instances of `SlowLinkRules`. | One is passed in. |
| The name of the only deletable directory stood in three classes, and the attacker's test for a tagged token in two. | `ObjectStore.isPartialKey`, `JunkReport.isTagged` |
| An override forwarded to an empty method, and both selectors ignored a parameter. | Removed. |
| `IngestEnvironment` said that no decision depends on the wall clock, which now ages stored conflict charges. | Corrected, with other stale comments and names. |
| The docs said that an invitation race may refuse both phones, that the server offers nothing, and that a courier takes whatever fits. | Corrected. |

The first review's finding on partials of more than six ranges had been fixed by `UploadOfferSource`.

### Left

| Finding | Why |
|---|---|
| A courier takes urgent reports into their priority class, where none is drawn as cover. An urgent report that it offers is therefore its own, unless the urgent budget had refused it. Found by reading, and not measured. | A fix changes the simulation results. |
| A courier earns cover only by capturing, so any promoted offer from it shows that it has captured something. | The same. A peer must first guess the role. |
| A server's start waits at most 1 s for the list of couriers, where it used to wait for all of it. On a slow store, the first courier may get the allowance of an ordinary phone. | The bound lets a server start while a node is down. Each visit waits again. |
| `ConflictLimiter` keeps an account's stored charges in memory until its next conflict, for ever if there is none. | It is one small record for each batch and account with a conflict. |
| A search by ID or hash ignores the filter by kind. | It names one report, and the docs say so. |
| `EmberPolicy` has three fit factors, and `PriorityPolicy` forwards most of its methods to it. | Each factor was tuned apart. Merging the policies is a redesign. |
| `PrioritySettings.urgentRelayHours` is 0, and no test, variant or option sets it. | It is a documented trade-off, but only a rebuild can turn it on. |
| `tagsFirstSpends` is a switch in the ingest core that only the simulator turns off. | It reproduces a published ablation, as the policy's settings do. |
| `S3Store` both orders writes and confirms reads, and `ObjectStore` names a directory of the ledger. | Both parts work on the same `S3Replicas`, and a split would need the Garage tests to be run again. |

## Third review: release 0.2.0

A third model, which wrote none of it, read the changes from 0.1.0 to 0.2.0 in the main sources of
the server, the archive, the command line, the phone and the testbed; the link had none. It read the
README and every page under `docs/`, and ran the duplicate finder, a link check and a search for
members without a caller. It ran the commands of the coordinator's and the reporter's guides on
loopback, except `--discover` and the passphrase prompt. It did not run the app developer's guide or
the three-machine setup, and read few of the tests.

It found no bug that loses a report. It checked the claim election and the leases by reading, and by
the existing tests.

### Faults

| Finding | Evidence | Fix |
|---|---|---|
| `phone upload` never ended if the server acknowledged a report and then failed to store it, as on a full disk. The acknowledgement counted as progress. | With a file in place of `store/reports`, it uploaded one report about 1,050 times in 15 s, until it was killed. | It stops after 10 rounds without a receipt. Counting only receipts as progress was rejected: a courier's partials earn none. `ServerFailover` had no test of its own, and now has four. |
| A 0.1.0 server rewrites the last batch of each stream from its decoded form, and so drops `spent_tag_count`. | After one start of 0.1.0 on the 0.2.0 fixture, a rebuilt index had two conflicting tokens instead of one. | None is possible in 0.1.0, and a reader cannot derive the count. The upgrade steps now say so. |
| The log called a partial damaged when another server had deleted it. | A test with two servers. | `assembleReport` returns one of three outcomes instead of a boolean. |
| A file in place of a directory gave an error that was only its path. | `server start` | The error names the cause. |
| The server's page said that nothing records an uploader, but a conflict charge holds the courier's link key. The guide did not say that a restore puts the archive's keys back on the server. | `store.proto`; a restore | Both pages are corrected. |
| No test opened a dashboard index that a release had written, and the test of a released policy state passed for any state that was not empty. | Reading | Both fixtures have an index, and the state must survive a decode and an encode. |

### Design

| Finding | Fix |
|---|---|
| `S3Store` both ordered writes and confirmed reads. | `S3Writer` and `S3Reader`. `ClusterIT` and `StaleNodeIT` passed on Garage after the split. |
| `ObjectStore` named a directory of the ledger, and the copier repeated three other names. | `StoreDirectories` |
| The indexer and the Uwazi export read the store without `ArchiveSource.processAll`, and so did not overlap reads on S3. | Both use it. The gain was not measured. |
| Two commands each declared `--garage`, two unrelated classes were `ReceiptIndex`, and one method had no caller. | `GarageOption`, `ReceiptHashTable`; removed. |

### Left

| Finding | Why |
|---|---|
| The current server also rewrites a batch from its decoded form, and would drop a field that a later release adds. | No such field exists. Before one is added, a release must keep the stored bytes. |
| The start's wait of 1 s for couriers, `ConflictLimiter`'s stored charges, the search by ID, and `tagsFirstSpends` | The second review's reasons hold. The first can only delay a conflicting report. |
| `FakeDisk` is in main sources, and a few accessors serve only tests. | Three modules' tests use `FakeDisk`, and the launcher builds without test classes, so a test jar would need a module of its own. |
| The testbed retries a store without limit, whatever the error, and restarts its final inspection after one failed read. | Wrong credentials already fail when the run first lists the store. Later, a notice names the error. |
| The testbed counts `kernel.pid_max`, and not a container's limit on processes. | The limit's file differs between cgroup versions, and no run has hit it. |
| `DirectUpload` repeats the handshake call of `Phone.upload`. | It must put its observer between the link and the meeting. |
| `PhoneParts` is a vague name. | It is package-private, and its callers were being changed. |
| The version stands in each `pom.xml` and in `EmberCommand`. | The jar's manifest is absent in tests, so reading it would need a fallback. |
