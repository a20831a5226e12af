# The process testbed

Figures are from a shared 32-core machine under load, unless they say otherwise.

## Shaping a link on a loaded machine

A window must carry the same bytes whether its two processes get a core each or share one with a
thousand others, and a district has 127,000 windows.

| Option | Verdict |
|---|---|
| A token-bucket proxy in real time, sped up by a factor | Not built. A process that is descheduled loses part of its window, so the result would measure the machine. Windows held open by `stall` would cost real time too. |
| The same proxy, with a clock that stops while a node computes | Not built. A proxy sees only ciphertext and cannot tell a node that computes from one that has nothing to send. |
| The shaper inside the initiator's process | Not built. It halves the hops, but a node would count its own bytes, and a fault inside a window needs the runner anyway. |
| Lockstep: the runner delivers, polls and waits for the reply | Chosen. It needed a link state machine without threads, `LinkSession`. |

The cost is that the threaded runner and its timeouts are not under test here, and that a `pause`
lasts no longer in real time than the paused node's next dependency. `--speed` became a cap, since
nothing else needs real time.

The first version polled 25 ms ahead and stepped each side when it was due. The two sides then
always alternated. That showed only in the first run of 1,000 phones, which stood still for about
100 s: a seized courier flooded the server for a whole 30-minute visit, one chunk for each step, and
every later visit waited for it. Stepping both sides together, polling up to 1/3,000 of the window
ahead, and compiling the Ed25519 table lookup cut a run that holds one such visit from 75 s to 31 s.
The three changes were measured together. These visits are still the largest serial cost.

## Checking from outside

Checkers inside the runner's event loop would lose their state with a shard. So the runner only
records a history, and the simulator's checkers replay it at the end. The same file makes a run
resumable, and lets the checkers compare a disk after a power loss with the disk before it.

Java cannot read a file's allocated blocks. `du` as a co-process would have tied the demo to GNU
tools, so jnr-posix calls `stat`. Bugs are planted by rewriting one method of a production class on
the nodes' class path, which needs no switch in production code.

## Memory and CPU of a phone

30 phones, 8 days, byte scale 0.05. Private memory is the anonymous memory of two sampled phones.

| JVM | Private, MiB | Resident peak, median and maximum | CPU of all phones |
|---|---|---|---|
| The starting design's options with a class archive | 46–47 | 97, 122 | 238 s |
| + the optimizing compiler only for `sun.security`, JCE and `BigInteger` | 46–48 | 73, 77 | 164 s |
| + only for six intrinsic callers, and no archive relocation | 36–39 | 73, 77 | 156 s |
| + no type or branch profiles, and lower thresholds for the cipher (chosen) | 31–33 | 68, 70 | 141 s |
| The first-tier compiler alone, no relocation | 28–30 | 62, 68 | 170 s |

A wrong guess: that the class archive was shared. This JDK relocates it by default, which gave each
process a private copy of half of it. The first-tier compiler alone is smaller, but has no SHA-256
or AES intrinsics, which full-size runs need. The resident size cannot reach 50 MiB: the JVM's
library and the archive alone map 34 MiB, which all processes share. The limit is therefore taken to
mean private memory, and the result reports both.

After this the profile of a phone is flat: 24% compiler, 14% interpreter, 11% kernel and about 15%
curve arithmetic, whose inner methods then joined the list for the optimizing compiler.

With 1,000 phones the hostile ones then peaked at 61 MiB: each holds the junk of all 50, which is 7 MB
of live objects more than an honest phone, in a heap that grew to 1.7 times its live data. The next
runs had 57 honest and 3 active hostile phones with a pool of 50, for 14 days at byte scale 0.02.

| Change | Private maximum, honest and hostile | Honest phones' CPU |
|---|---|---|
| None (two other towns, one for each figure) | 43, 52 MiB | |
| `MinHeapFreeRatio=20` | 41, 48 | 322 s |
| + `MALLOC_MMAP_THRESHOLD_=30000` and `MarkSweepDeadRatio=0`, measured together (chosen) | 36, 43 | 329 s |

The C heap fell from 8.4 to 3.2 MiB, so most of it had been compiler blocks that glibc could not
return. A profile of the same town: 16% curve arithmetic, 10% context switches and 9% the runner,
which are the price of lockstep, 10% the compilers, 5% file creation and 4% RSA. Three runs side by
side took 406 CPU seconds as they were, 388 with RSA's inner loops optimized (chosen), and 390 with
Ed25519's point operations as well. At full size the cipher and hash stubs lead, with only 8%.

That was not enough at full size, where a quota holds twice the tokens: hostile phones reached 54 MiB.
The pool's token files are now mapped and parsed on demand. The first attempt gained nothing (51 MiB
before and after, in a town of 24), because protobuf's `unsafeWrap` left a copy of the mapped buffer on
the heap and each manifest kept a slice of it. Copying only the public key gave 43 MiB.

## Agreement with the simulator

With epidemic routing the two agreed at once: equal saved bytes, and radio bytes within 0.5%. With
the `ember` policy the simulator sent 13 to 23% more. The first guess, the run length on Wi-Fi, was
wrong. Bytes by link type and day showed twice the Bluetooth traffic from the third day, when phones
start to cancel transfers on slow links. The simulator kept its runs of chunks short for 1.5 s, but
at byte scale 0.05 one Bluetooth chunk takes 2.2 s, so a run filled the window before the policy
could cancel it. The simulator was wrong; it now keeps runs short for 16 chunks as well.

A second difference appeared with `--no-previews`, on three towns of 120 phones: the testbed sent 18
to 22% more radio bytes and saved 3 to 5% less. Forcing short runs in the simulator changed nothing.
Its attackers spend no preview tokens in such a run, and the testbed's did. The testbed was changed.

That left saved bytes 5 to 8% below the simulator's in all three towns, which looked like a bias and
was noise. Over 12 seeds the simulator's standard deviation is 2.8 to 4.6%, and the one seed that it
had been compared with was above the mean in two towns. Six more testbed runs fell on both sides.

The junk on relays did differ, by far more than its spread: 6 to 9% of their bytes against 9 to 13%.
A scenario of eight relays and two attackers, with one attack at a time, showed where.

| MB of junk on relays | Testbed | Simulator, two seeds |
|---|---|---|
| `paid-junk` | 27.5 | 27.1, 27.1 |
| `double-spend` | 9.1 | 9.5, 8.5 |
| `double-spend+reconnect` | 6.6 | 8.8, 8.9 |
| The same, after the fix | 9.9 | |

A log of each selection showed two concurrent connections taking turns to select the same report,
and so paying the allowance twice. The testbed delivered a whole batch of packets before it polled,
whereas a real phone answers one connection before the next one's packet arrives. The testbed was
wrong, in the defender's favour. It now polls between packets of different connections.

| Saved MB, towns 41, 42, 43 | Simulator's mean of 12 seeds | Testbed, two runs |
|---|---|---|
| Before the fix | 1,487; 1,740; 1,604 | 1,510, 1,471; 1,693, 1,892; 1,626, 1,561 |
| After it, with a later policy | 1,668; 2,008; 1,743 | 1,636, 1,640; 2,067, 2,092; 1,683, 1,752 |

After it, radio bytes are within 5.2% of the simulator's mean and junk is within the simulator's range.

## The replicated server

The first many-machine runs had one synchronous server on shard 1, in lockstep, over three Garage
nodes. No server machine could be lost, and each preview waited for the previous one's S3 write.

| Option | Verdict |
|---|---|
| Lockstep replicas on further shards | Not built. A visit's 2,300 steps would cross two network hops each, the failover would be the testbed's own, and a lost machine would take its history with it. |
| A shaper that bridges to a real server's socket | Not built. It keeps the shaping and hostile couriers, but must guess when a server has nothing more to say, and would need its own failover too. |
| Couriers upload to unmodified servers, in real time (chosen) | A visit holds 36 GB and a buffer 300 MB, so only the byte limit needs shaping. It runs `MeetingRunner`, the timeouts and `ServerFailover`. Shard 1 only orders the visits. |

Meetings between phones stay in lockstep: with real timeouts their bytes would depend on the load.

The first run of that design, on 43 machines, got through its events in 12 minutes, with all three
servers partitioned, then without power, and one destroyed. It was stopped after ten more minutes of
checking. Both large costs were the testbed's own. Shard 1 looked up a batch's reports one at a
time, which held the next visit in 14 of 30 stack samples. And the final inspection went in ID
order, so each report read its batch's whole manifest list again: 8 GB read for a store of 2.7 GB.

With both fixed, and a faster S3 store, the checks take 40 s and the whole run 11 minutes. The shards'
processors are mostly idle: what remains is the chain of visits, each bound by Garage's rate of small
writes, and the delivery check, which takes a third of the run. A rehearsal with the final faults, one
policy change earlier, saved 884 MB without a violation. The final runs saved 888 MB with faults and
954 MB without, against a simulator's mean of 886 MB and a range of 843 to 969 MB. The second misses
the 5% target. It was not repeated; a scenario of 90 saved originals is too small to resolve 5%.

### A longer run, specified before it started

Over 12 seeds, the simulator's standard deviation in this city is 4.2% after two days, 2.8% after
four and 1.4% after seven. At seven days, 5% is three and a half deviations, so a miss there is a real
difference. The plan: one run without faults, of `district --seed 11 --days 7 --token-size 1048576`,
against the mean of simulator seeds 1 to 12 at the same commit. A miss is investigated, not repeated.

One bias was ruled out first. External servers refill their conflict allowances and their budget of
tags in real time, about 400 times slower than the scenario. Slowing both clocks by that factor in the
simulator changed its saved bytes by -0.2% over eight seeds.

The run saved 11.15 GB against the simulator's 11.11, or 0.4% more, with no violation. So the earlier
7.6% is best read as noise. With one core for each shard instead of two, the median machine was 44%
busy at one reading.

Three things in it did not agree:

| Finding | Outcome |
|---|---|
| Couriers had brought 10.0 GB of new evidence, less than the 11.15 GB that was saved, and 4.1 GB of duplicates against the simulator's 2.4. | A fault of the testbed. Overlapping visits run at once, each with its own time, so a batch got the time of a visit that had started before its reports arrived. |
| Relays held 20 GB of delivered reports against 25 to 33, and 46.6 GB of junk against 41 to 45. | Not explained. The one-machine run is within 1 GB of the simulator's range in both. |
| Hostile phones peaked at 54 MiB. | Not investigated. Honest ones stayed at 42. |

The first fix changed only the couriers' records for external servers. The next one-machine run showed
the same error, with 11.5 GB of duplicates against 7.1, so the correction moved into the outcome. From
the same history it gives 8.1 GB, with the same saved bytes and delays. The testbed's figure also
includes previews, which the simulator counts apart.

## Runs that did not finish

- 1,000 phones with 300 random faults had five seized couriers, whose floods would have taken over
  an hour before the shaper was changed. It was stopped after a quarter of its events.
- 1,000 phones with 100 faults and no previews reached 96% of its events in 14.3 minutes on an idle
  32-core machine, where a 15-minute limit ended it.
- Two full-size runs at once did not fit the 8 GiB data disks of 20 machines. Contiguous blocks put
  all 20 couriers on one shard. The run without faults was stopped at about two thirds.
- The other, on 20 machines with three Garage nodes, got through delay, loss, a partition, four power
  cuts and the loss of a Garage machine. After the first shard's power cut all three endpoints
  failed one request, the shard exited, and a second `--resume` was needed. Visits then took 15 s
  and more each, probably because the synchronous server stores one preview at a time. It was stopped
  at 986 of the first shard's 1,149 events, with up to 107 s between two of them, so its checkers
  never ran.
- The `baseline` commit's own testbed passed a limit of 130 s on each of the three towns, so the
  120-phone comparison in the docs runs `--policy epidemic` on the current code instead. With 60
  phones and four days the tag took 94 to 108 s, and the docs have that comparison too.
- A two-day run with faults on 43 machines had passed its partition and power cuts when the provider
  lost one shard's machine, at scenario hour 35. The cause is unknown; another shard was using 1.2 of
  its 4 GiB. A shard's phones and history have no second copy, so the run could not be checked. It was
  started again with the same scenario and faults.
- Two runs of 1,000 phones at once on one machine exhausted its 32,768 process IDs, at 16 for each
  phone. The resource check now counts them.
