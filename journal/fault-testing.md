# Fault testing on real processes

The simulator runs the protocol classes, but not Ratis, Netty, the disk files, real threads or the gateway. The question was whether the
promises hold with those. The check was made independently of the code's authors: by `genlock verify`, by a run on 14 machines, and by
reading the replication, lease, witness, resharding, catalog and client code for counterexamples.

## How faults are injected

| Option | Verdict |
|---|---|
| A TCP proxy per link | Not built. A node advertises the address that it listens on, and on loopback a proxy cannot tell which node is connecting. |
| Network namespaces made as root | Needs privilege, and leaves interfaces behind after a crash. |
| The whole run inside one user, network, mount and pid namespace | Chosen. A routing rule drops one direction of one pair, a tmpfs can be filled, and the kernel removes everything when the run ends. |

The cost is that disks are in memory, so local runs say nothing about `fsync`. Wall clocks are stepped with libfaketime.

## Findings

No recorded history broke P1 to P7. Findings 1 and 2 are wrong answers that were found by reading; the runs never hit them.

| | Finding | Found by | Fix | Test that failed before |
|---|---|---|---|---|
| 1 | A node waited 2 s for a renewal and then answered from its old image, on which its 3 s lease still held. Cut off from the registry, it called an acknowledged generation `NOT_FOUND`, and could refuse an admitted route. | Reading | It answers `UNAVAILABLE`. | `ScenarioTest.nodeWithoutTheRegistry...` |
| 2 | A primary applied an entry with none of its rows pending. A read loop could return a write from one generation, and a later read the previous row from another. The simulator interleaves threads only at clock reads, so it cannot see this. | Reading | The rows are pending during the apply. This adds one hash pass per entry on the primary, whose cost was not measured. | `PrimaryApplyTest` |
| 3 | A registry node with a damaged file exited with a stack trace and needed an operator. It had no code for a full disk, and its identity file had no checksum. | Run 3 | `RegistrySupervisor` | Run 3; now `RegistrySupervisorTest` |
| 4 | That fix missed Ratis's list of voters, which has no checksum. | Run 5 | The file is validated, and a contradiction with the log counts as damage. | Run 5; now `RegistrySupervisorTest` |
| 5 | A primary that had been removed from `readers` kept proposing. Each rejection was a new epoch, which triggered the next proposal. | The simulator's log: about 1,600 lines in 100 seeds, nearly all rejections | It does not propose. The same seeds log no rejection. | None of its own |
| 6 | Killing the registry leader 4 s after a wiped voter had rejoined failed 655 of 9,686 reads. The new voter reported ready before it had applied the log, and such a node cannot witness. That it was still behind is an inference: nothing logs it. | Run 6 | A node is ready only once it has caught up. | `RatisLogTest.restartedMember...` |
| 7 | In the same round, reads that began during a lapse of about 1 s timed out after it had ended, because the retry budget covers a tenth of the calls. | Run 6 | One retry outside the budget, once another read has succeeded | `ReadRoutingTest.completesTheWaitingReads...` |

Three statements in the docs were out of date: refusals are kept under their idempotency key, a gateway read has 2 s, and a corrupt
registry disk needs no operator.

Left as they are:

- A client that takes its updates from an isolated node learns of the new primaries only when that node's 3 s lease ends, so its writes
  stalled for 3.1 to 3.5 s instead of 1.4 s. Failing pings after the 1.2 s reader lease would shorten that, but would make every client
  resubscribe during any short lapse.
- A flipped bit in the disk id of a voter in `raft-meta.conf` is unnoticed once the log no longer holds that entry. That node then cannot
  reach that voter, which costs availability but no majority. This was [fixed later](bugs/flipped-bit-in-list-of-voters.md).

Wrong guesses and faults of the harness:

- 127 failed reads seemed to follow a leader's death in run 2. They had begun during the previous round's partition. Calls now count for
  the round in which they began, which moves the artifact: reads just before a `kill_all` count against the round before it.
- `full_registry_disk` tested nothing in runs 4 to 6, because Ratis preallocates its segment. It now lasts until the node reports it, which took 140 s.
- Some corruptions in run 4 hit quarantined files.
- The first test for finding 1 passed without the fix: closing the registry took so long that the lease ended first.

## Local runs

3 registry and 4 store nodes on a shared 32-core machine whose load average was 15 to 56. `small.yaml` is 1,000 reads/s and 500 writes/s.

| Run | Seed, workload | Faults | Calls | Result |
|---|---|---|---|---|
| 1 | 1, small | All; ended in round 2 | 25,772 | Failed in the harness: it took a node that was still starting for one that had exited. |
| 2 | 1, small | 22 kinds, once each | 508,565 | Passed |
| 3 | 1, tiny | `corrupt_registry_file` | 5,750 | Failed: finding 3 |
| 4 | 1, tiny | Full and corrupt disks, 16 rounds | 109,346 | Passed |
| 5 | 2, small | All; ended in round 19 | 414,038 | Failed: finding 4 |
| 6 | 2, small | All, then overlapping; 15 minutes | 1,428,095 | No violation, but findings 6 and 7 |
| 7 | 1, small | Both full disks, until reported | 336,351 | Passed with no failed read |

In these runs one store node that was killed, paused, isolated, wiped, restored, full or corrupt failed no read, and the slowest write took
1.1 to 2.0 s. A store node that stayed down was rebuilt elsewhere within about 45 s, 30 s of which is the replacement delay. A restart
of all nodes, which were down for up to 8 s, stalled writes for 18 to 30 s; in two such rounds of run 6, 32 writes reached their 30 s timeout.

The short run in `VerifyEndToEndTest` took 85 s as a command and 100 s as a test, on two cores that other jobs also used.

## Fourteen machines

Commit 8ba270b, which has the fixes for findings 1, 2, 3 and 5. There were 5 registry and 6 store nodes on 2-core virtual machines, with
round trips of about 2 ms. One machine ran the scenario (about 2,700 reads/s and 750 writes/s) and the operator. One ran a gateway and two
more readers, and was itself paused and cut off. One ran `genlock bench` at 20,000 vectors/s and 5,000 rows/s, which checks its own answers.

Faults were drawn at random for 30 minutes, one at a time, about 8 s apart and without waiting for recovery. A power loss dropped all unsynced writes.

| Fault | Times |
|---|---|
| Power loss of one node; two; three registry nodes; all eleven | 13; 18; 2; 7 |
| Of those seven: with a wiped store disk; with an old registry disk and an old store disk | 2; 1 |
| Also | Two-way and one-way partitions, pauses, wiped, old, corrupt and full disks, clock steps of up to a day, 15% packet loss, disks capped at 20 operations/s |

| Check | Calls | Violations |
|---|---|---|
| The scenario's machine alone, with a clock uncertainty of 50 µs | 5,686,247 | 0 |
| Merged with the second machine, 50 ms | 6,021,009 | 0 |
| `genlock bench` | 18,790 vectors/s for 31 minutes | 0 wrong answers |

All 1,016,663 valid writes were acknowledged within their 30 s, and 1.5% of the scenario's reads were unavailable. Of the benchmark's reads,
which have a 1 s timeout, 93.9% succeeded, and 120 of its 186 windows reached 99.9%. A power loss of all nodes stalled writes for 15 to 20 s.
The registry leader alone was paused, cut off, restored or wiped six times, and none of those windows had a failed read in the scenario.

Not every fault of one store node was free of failed reads. With one node cut off from all servers but one, and still reachable by clients, up
to 1% of the scenario's reads failed in a window, and writes stalled for up to 3.5 s. A fifth of the scenario's reads are of revoked or stopped routes, whose
refusal needs the registry; that these were the failed ones was not confirmed. The target of 99.9% at 60% of capacity was not measured here.

A check of the first 10 minutes, cut from the open history file, reported three P2 violations. All were reads within 12 ms of each other at the very end of the cut, whose
write had not completed yet, and the whole history has none. That is why `HistoryFile` refuses a file that was not closed.

A local `genlock verify` on one of those machines never formed its cluster, because that machine drops packets that are forwarded between
namespaces. The command now probes for that, and reports the faults that need namespaces as not injected.

## After the last fixes

Commit 9899120, `genlock verify --secure --set seed=3 --duration 600`, with a load average of up to 68 on the machine. All 25 faults ran once,
and 13 more rounds followed. **1,067,717 calls, no violation**, and every round ended with all replicas rebuilt.

- The registry leader was killed, paused or cut off in 7 rounds, twice during a promotion. No read failed.
- In the two rounds that isolated a store node, 186 and 193 of about 8,700 reads were unavailable. Each of the Java clients' failed reads around those
  rounds was of a stopped or revoked route, and timed out instead of being refused. That is what a client does whose updates come from the isolated node.
- A restart of all nodes stalled writes for 28 to 30 s at that load.

Two more things went wrong on the way. Commit 6f31043 set a soft heap limit above the heap that `verify` gives its nodes, so that none started until
9a10471. The short test took 115 s on two cores at a load average of 68; it was not timed on a quiet machine.

## After the changes to the read and write paths

The check covered the changes since 0.1.0 (03e80fb), against P1 to P7 and the smaller promises of [guarantees.md](../docs/guarantees.md).
It was again independent of their authors. Reading found no wrong answer in the rows that are overwritten in place, the reused log segments,
failed processes that stay in `readers`, the wider write window, deferred cache acknowledgements, or read batching and shedding. It found two defects:

| | Finding | Fix | Test that fails without it |
|---|---|---|---|
| 8 | The JIT warm-up's node has the real node's id and disk, and is never started. A request to its loopback port that needs a renewal made it send a registration, after which it could have followed the image on a disk that it had not loaded. No run hit this. | A session sends no registration or lease request before its start. | `RegistrySessionTest` |
| 9 | The benchmark's `VectorChecker` had become weaker. For a row that a ranking call repeats it compared only the event time and numbers, and skipped strings, embeddings, statuses and the generation. | It skips only numbers that equal the first vector's. | `VectorCheckerTest.rejectsAChangeOfAnyValueByte` |

The other changed tests are as strict as before. Two changed their input with the design: the registry's `RosterChangeTest` expects a failed durable
process in `readers` and waits for the fence before two proposals, and `cachesOfDifferentHotShardsGoToDifferentNodes` reads only one keyspace.

Everything below ran at once at commit 78c4f74, which has both fixes, within five minutes and at a load average of 54 to 114 on 32 cores.

| Run | Faults | Checked | Violations |
|---|---|---|---|
| Five instances of `genlock verify --secure`, seeds 11 to 15 | 24 of the 25 kinds, once each | 333,060 calls | 0 |
| Hot keys, with TLS and 3 store nodes | Two nodes paused together, one killed, six single pauses, then all three killed | 19,593,846 rows in 12,031,311 reads; 409,052 acknowledged rows | 0 |
| `genlock simulate`, seeds 200,001 to 203,000 and 210,001 to 211,000 | All | 4,000 seeds | 0 |

The hot-key run used a separate program that shares only the client library with the harness, because `verify` writes too little to race with
an overwrite or to reuse a segment. Rows of 1,200 to 2,006 bytes were written to 64 hot keys and about 20,000 others, and three clients read them through two views.
Every byte had to match the row's version, and the version had to be at least the highest that was acknowledged or returned before the read began.
The log grew to about 2 GB per node, and segments were being reused when all store nodes were killed. Every key was then read through both views.
147 reads were unavailable, and no write failed.

In `verify`, reads failed in the three restarts of all nodes and while three of the four store nodes were partitioned from the registry. Another 15 failed around
a pause of the registry leader; all were of manifests that were not admitted, and were unavailable instead of refused. One failed store node stalled writes for 1.2 to 1.7 s,
and a restart of all nodes for 26 to 30 s.

Not covered: `full_registry_disk`, rounds of overlapping faults on real processes, and a power loss with reused segments, which was only read
for. `tools/check-mutations` did not run; its 21 mutations still match the source.

Afterwards, on the same product code and not independently, `genlock verify --secure --faults full_registry_disk --duration 60` had no violation in 151,867
calls. Nine mutations were run and all were caught: `node-lease-check`, `lease-check-order`, `reader-lease-check`, `reader-fence-wait`, `barrier`, `join-wait`,
`pending-row-query`, `fsync-wait` and `tag-check`.

## Power loss with reused segments

Commit fe7cf5d, on 3 registry and 4 store machines. `genlock bench` wrote 15,000 rows/s with embeddings and checked 4,000 vectors/s, beside the scenario. In 9 minutes the power of one store
was cut 5 times, of two 3 times, and of all four 8 times. At 42 of the 43 restarts, the last segment had 2 to 61 MiB of old content after its synced end.

Every node started, and none logged a warning or quarantined its data. The history had no violation in 1,018,847 calls, and the benchmark no wrong answer. These machines drop unsynced
writes in whole 4 KiB blocks, and any sync saves all renames, so torn blocks and a lost rename of a spare were not tested.

## Fourteen machines with witnessed commits

Commit 5a58fbd, on 5 registry machines with 1 core and 6 stores with 2. Two machines each ran a scenario of their own, one also through a gateway, so each history has a clock
uncertainty of 50 µs. `genlock bench` added 6,000 vectors/s and 6,000 rows/s with embeddings, which made the stores reuse their segments. This run was not independent of the changes for congestion.

| Fault, one at a time for 29 minutes | Times |
|---|---|
| Power loss of one node; two stores; all eleven | 17; 7; 7 |
| Partition of a node or a zone, also one-way or only from the registry | 23 |
| Pause of one or two nodes | 10 |
| 15% packet loss at one store | 5 |

**The histories had no violation in 2,770,844 and 1,028,928 calls**, and the benchmark had no wrong answer. No store quarantined its data, and every shard ended fully replicated. Simulator seeds
1,000,001 to 1,101,250 passed at the same commit.

- The benchmark's reads failed only around faults of two stores, up to 2.2% of a window, and of all nodes. In all, 89.7% succeeded.
- A power loss of all nodes failed reads for 22 to 33 s, against 15 to 20 s in the earlier run. In the last one the registry took 24 s to start and elect a leader. Its machines had half the cores; that
  this is the whole cause is an inference. Of the scenarios' writes, 66 reached their timeout.
- The detector also reported congestion for 10 s after a zone's return and after some cold starts. That only raises its timeouts.

Wiped, old and corrupt disks and clock steps were not part of this run.

## After witnessed commits

The changes since fe7cf5d were checked independently of their authors, against P1 to P7 and the smaller promises. Reading found no wrong answer,
and no test or check of `VectorChecker` and `Oracle` that had become weaker. No recorded history had a wrong answer. Findings 11 and 12 are in code that fe7cf5d has too.

| | Finding | Found by | Fix | Test that fails without it |
|---|---|---|---|---|
| 10 | A client that fell idle in an overload kept its read limit. 30 s later only 230 of 500 reads succeeded, at half of the node's capacity. | Reading | The limit ends after three read timeouts without a read. | `OverloadTest.clientThatWasIdle...` |
| 11 | A restarted registry node was not ready after 120 s. Ratis 3.2.2 reads a follower's next index twice while it builds a request. The index changed in between, an assertion failed, and the appender was never restarted. | Run 1 | `GuardedGrpc` runs the appender again. | `RatisLogTest.followerCatchesUpAfter...` |
| 12 | A flipped bit in the file name within a snapshot's `.md5` file made Ratis report no snapshot. The node was not ready after 120 s. | Run 4 | Digest files are rewritten at start; a snapshot has its own checksum. | `RatisLogTest.restoresASnapshotWhose...` |
| 13 | The mutation `lease-check-order` survived 5,000 seeds, probably because tables are now found after the point at which the simulator pauses that read. The product's order was correct. | `tools/check-mutations` | A direct test | `ReadExecutorTest` |

The other 36 mutations were caught at 1604a9d. `InFlightRowsTest` ignored the reads that were unanswered at the end of the fault; it passes with them.
The first test for finding 11 failed for a reason of its own, and the second passed without the fix, because the assertion skips a log's first entry.

Two or three of these ran at once on 8 shared CPUs.

| Run | Commit | Program and faults | Checked | Result |
|---|---|---|---|---|
| 1 | b17a1e5 | `verify`, seed 21; ended in round 23 | 1,077,063 calls | Failed: finding 11 |
| 2 | b17a1e5 | Hot keys: a rolling upgrade from fe7cf5d, then 23 faults | 2,222,748 reads, 127,816 writes | No violation; no failed read in the upgrade |
| 3 | 094a71a | The command of run 1: all faults but `clock_step`, then overlapping ones | 1,405,341 calls | Passed |
| 4 | 094a71a | `verify --secure`, seed 22: all 25 faults; ended in round 28 | 1,050,854 calls | Failed: finding 12 |
| 5 | 094a71a | Hot keys: 75 faults in 10 minutes | 6,119,979 reads of 45,189,825 rows, 302,761 writes | No violation |
| 6 | 233f7b7 | `verify`, seed 23: five registry faults, `kill_store` and `isolate_store`, also overlapping | 810,335 calls | Passed |
| 7 | 233f7b7 | Seed 22 again. It recovered from the same damaged digest file, and was interrupted 2 minutes later. | No history check | Incomplete |
| 8 | 5f99878 | `verify`, not independent: six kinds of kills, pauses and partitions, also overlapping | 309,512 calls | Passed |

The hot-key program has its own checker. Six threads wrote 12 keys, one grew the tables to 587,732 keys, and 12 threads read through four clients and up to seven views.
Every value had to match the row's version, and the version had to be at least the highest that was acknowledged or returned before the read began. At least half of
the faults were drawn for the hottest key's primary: kills, pauses, cut-offs, isolation, one-way cuts, pairs of faults and kills of all store nodes. No fault of one node failed a read.
With the primary's marking of decided rows as pending removed, the program reported 173 violations within 10 s.

In run 1 a pause of the registry leader made 779 reads unavailable; all were of routes that are otherwise refused. In run 3, 275 reads were unavailable in a round
with a full registry disk, and up to 27 in rounds with one failed store node; these were not examined. A restart of all nodes on these CPUs often stalled writes beyond their 30 s timeout.
Not covered: `fsync` and power loss, real congestion, and old clients against new nodes.

## Changing the cluster

The brief and the docs promise the following. The check was independent of the product's authors, except for the fixes below and `keyspace reshard`.

| Promise | Before | Now also |
|---|---|---|
| Added nodes are filled; a drained node is emptied and can be removed; a drain can be cancelled | Simulator, without removal | `add_stores`, `remove_stores`, `drain_store` |
| Reads continue in a reshard, writes wait a little over 3 s, and a new leader continues it | Simulator | `reshard`, `automatic_reshard` |
| Caches come and go without breaking P3 | Simulator, and restarts in `verify` | The drains, which removed up to 27 caches at once |
| A rolling restart fails no read | One upgrade | `rolling_restart`, and the upgrade runs below |
| A zone can fail and return | Virtual machines | `kill_zone`, `isolate_zone` |
| Registry voters can be added | `RatisLogTest`, without load | The upgrade runs |

No command could start a reshard, and the planner starts one only at sizes or rates that a recorded history cannot have. Lower thresholds behind a test switch were rejected, because the
product has no such switches. `keyspace reshard` was added instead. It logs the planner's existing command, which registry nodes of earlier releases can apply, and is therefore absent from `genlock history`.

| | Finding | Found by | Fix | Test that fails without it |
|---|---|---|---|---|
| 14 | **A scan could skip a shard**, and a backup lack its rows. A retry repeats its first request, whose reply for an old shard advanced the position among the new ones. That needs a node that has not seen the switch; otherwise the scan timed out. No run hit this. | Reading | 09c47bb | `ConnectionTest.scanWhoseRetry...` |
| 15 | A registry leader with a full disk acted as leader for the 3 s in which Ratis shut down. | The history and logs of run 3 above | 70eb66b | `RatisLogTest.reportsTheLoss...` |
| 16 | After a failed snapshot, Ratis serialized the state again about 60 times a second. | The same logs | 70eb66b: the node stops | `RatisLogTest.failsWhenItCannot...` |
| 17 | A read that needed a route timed out while its client's home was isolated. | Earlier runs | f923a8f | `RouteTableTest.routeThatAnIsolated...` |
| 18 | A restarted registry node stayed unready for 4 minutes, until the next snapshot, under two leaders. Its log ended exactly where theirs began, and Ratis 3.2.2 then neither appends nor sends a snapshot. A new term starts a segment, so a former leader is likely to be there. | Run 5 | 088d864 | `RatisLogTest.followerCatchesUpWhose...` |

Runs 1 to 7 had 5 CPUs of a shared machine. Builds and tests ran beside run 1.

| Run | Commit | Program and faults | Calls | Result |
|---|---|---|---|---|
| 1 | 6887285 | `verify --secure --set seed=22 --duration 900`: all 25 faults, then overlapping ones | 1,556,476 | Passed |
| 2 | 3f628a0 with fixes 14 to 17 and the new harness | Seed 31: all changes, with 8 kinds of kills, pauses and partitions | 1,307,398 | Passed |
| 3 | 2d13d2f with the change of 15e9f35 | Seed 32, `--secure`: all changes, with 13 faults, among them restarts of all nodes and bad disks | 1,141,931 | Passed |
| 4 | 81d1971 | Seed 33, 6 to 9 stores: four changes and 10 faults | 1,343,997 | Passed |
| 5 | 110bb81 | Upgrade | 1,020,283 | No violation, but finding 18 |
| 6 | 2d13d2f; 088d864 | Upgrade, once before run 5 and once after the fix | 615,878; 530,935 | Passed |
| 7 | 51883b9 | `verify --secure --set seed=34 --duration 1380`: all 28 faults and 5 changes | 2,091,627 | Passed |
| 8 | 4c17221 | The same with seed 35 and `--duration 720`, on 6 CPUs | 1,270,599 | Passed |

All 41 mutations were caught at 4c17221, where simulator seeds 2,000,001 to 2,003,000 also passed. Reading the changes from 6887285 to 4c17221, to overload handling, placement,
subscriptions and replication, found no wrong answer and no weakened test.

An upgrade run replaces each node of a 6887285 cluster in turn, reshards 120,000 customers four times, and grows the registry from 3 voters to 5. A store is killed after each of the last three switches.
Old and new `verify call` processes and the old `bench` run throughout. The benchmark had no failed read and no wrong answer, but its worst window had a p99 of 615 to 761 ms.

Changes that ran alone failed no read. Run 8 reports 110 for `add_stores`, but they followed a restart of all nodes and had failed before the new nodes were up. A reshard stalled writes for 3.4 to 3.7 s. With the forwarding of writes to new shards removed, `verify --changes reshard,automatic_reshard`
reached the limit of 1,000 violations in 66,100 calls. That rule and three others of a reshard are now in `tools/check-mutations`.

### The unavailable reads of single faults

| Reads | Cause |
|---|---|
| 27, 5 and 3 with one failed store | An error of the report. They began in the last second of their round, and the next round's fault, a kill of all nodes or a partition, failed them. That second now belongs to the next round. |
| 275 with a full registry disk, and 48 in run 1 | Finding 15. All were of refused routes, and their refusal needs the registry. A successor led after 1 s, but they were answered only once the old leader had closed its sockets. That its status requests kept the stores from leaving it is an inference. None failed in run 3. |
| 64 in run 2, and up to 65 in an upgrade run | Refused routes during elections of 1.3 to 2.1 s, with a read timeout of 2 s. Not a defect: a refusal without the registry could break P7. The report now counts them separately. |
| 36 in run 4 | A zone with the registry leader was cut off while voters moved between its two stores. A fifth of the reads waited for 1.4 s, probably for rows in flight. After the failover the retry budget released them too slowly. Not fixed. |
| 233 in run 7, of which 95 were of served routes | A zone with the registry leader and two of the four stores was killed about 1 s after a partition had healed, in which voters had been replaced. Rows in flight were unreadable, and writes stalled for 9 s. That a shard had two voters in that zone is an inference. Not fixed. |
| 2 in run 1, with a paused store just after a restart of all nodes | Not explained. The scenario's reader now logs each failure's message at debug level. |

### The time of a restart of all nodes

Five registry nodes with one core each, a snapshot of 1.2 MB and about 2,400 later entries had a leader after 11.4 to 15.5 s in four starts.

| Step | Time |
|---|---|
| Launcher and JVM, until the service port is bound | 2.2 to 4 s, and up to 9 s on the slowest node |
| Ratis loads its classes, the snapshot and the log | 3 s, and up to 7 s |
| Restart gate and election, once four nodes are up | 1.4 to 2 s |
| The leader applies the entries after the snapshot, which it can do only after the election | 3.7 to 4 s. The log can be over three times as long. |
| Then each store compiles its transforms | 4.6 to 5.2 s in run 1. Loading the compiler takes 1.6 to 1.8 s on one idle core. |

It is the CPU time of cold JVMs, with no single hot spot; decoding entries is the largest part of the replay. Stores now load the compiler while they wait for the registry (15e9f35), and that step took 2.0 to 4.5 s in run 3.
On shared CPUs the total did not change, and it was not measured on separate machines. For the registry, a class-data archive gave 8.9, 10.3 and 14.5 s, no pre-touching 12.0 and 12.3 s, and only
the first compiler 10.5 s. The machine was too noisy to adopt any of them.

## Data versions, retention and erasure

An independent check of the promises in `guarantees.md`, `loading.md`, `repairing-data.md`, `expiring-rows.md`, `erasing-a-customer.md` and `operations.md`. All runs used TLS,
3 registry nodes and 4 or more store nodes, on 6 CPUs that other jobs shared (load average 27 to 70 on 32 cores), so no time here is a measurement of the product.

| Promise | Checked by |
|---|---|
| A load or rollback leaves the old version or the new one, in every generation that it feeds, with each acknowledged write after its as-of time | Kill trials, `verify` |
| No read sees an unsealed version, returns to the old one, or sees the old one after the command has returned | Kill trials, `verify` |
| A rollback restores the writes that the undone version ignored | Kill trials, `verify` |
| Corrections, superseded counts and retention floors | `verify` |
| Erased rows leave reads, archives and all files, also of a node that was down; no rollback restores them | Kill trials; `verify` for reads |
| A directory of 0.1.0 opens whole | Kill trials |
| Memory limits, flat memory under a retention, the rates of a 40M-row load, backups, rolling upgrades | Not on real processes in this check |

### Defects found by reading

Each has a test that failed before its fix. The simulator and `verify` had reported neither.

| Counterexample | Fix |
|---|---|
| The registry seals a version without waiting for a reshard's new shards. One that had staged version X, and next saw an image that served a later Y, dropped X's imported rows. They are not exported again, so a rollback to X lost them. | The shard switches to X first, which archives them. |
| A key is loaded in version 1, and deleted under version 2. The tombstone expires, and the retention is then lengthened. A rollback to 1 served the key again, because the earlier floor applied only to written rows. | Each archive keeps the floor of the retention changes that followed it. |

Applying the generation's floor to all loaded rows was rejected: it empties an old snapshot that was loaded on purpose after the change.
The history checker permits both a restored and an omitted row below that floor, so only `SweeperTest` guards the second fix.

### Kill trials

Release 0.1.0 wrote the directory: streams, an added column and two replace loads. After the upgrade, all 180,000 keys of both view generations read as before (52,142 rows).
Two threads then pushed rows, a tenth of them deletes and a fifth up to 60 s late, and two read, all through the gateway. A script ran `load --mode replace` (51,429 rows, as-of 1 to 200 s ago)
or `source rollback` to a random archive, polled the state, and injected one fault in `LOADING`, `MERGING` or `SWITCHING`: SIGKILL of the command, a store node, the registry leader or all nodes, or a reshard request.
The state was seen just before the fault, and may have advanced by then. A model checked the recorded reads, and after each trial every written key and a sample of the others.

| | |
|---|---|
| Trials | 31: all 25 pairs of state and fault, 3 repetitions, and 3 with a reshard and a kill |
| Acknowledged rows, and rows with an unknown outcome | 249,634 and 17,036 |
| Checked rows of concurrent reads, and after trials | 289,580 and 3,542,059 |
| Wrong rows, processes that exited by themselves | 0, 0 |
| Files with an erased key or value, before and after `erase --wait` | 108 and 0; with a node down meanwhile, 953 and 0; with a correction, a future row and an archive, 10 and 0 |

The script's model was wrong twice. It dated the tombstones of 0.1.0's replace at the as-of time instead of the deleted row's (1 row). It also expected an erased key to stay absent from a snapshot dated after the
erasure (266 rows, of which 9 keys were looked up). The model got the erasure's time, and the three trials that had reported those rows were repeated.

### `verify --secure --workload tiny.yaml`

| Commit | Faults | Calls | Sealed loads, data rollbacks, erasures | Violations |
|---|---|---|---|---|
| 4b31101b | 33 faults and 5 changes, one at a time, 16 minutes | 584,565 | 130, 48, 126 | 0 |
| 2776e23d | 7 faults and 3 changes, then 10 overlapping rounds, 6 minutes | 272,318 | 83, 33, 77 | 0 |
| aef59fc7 | 6 faults, among them torn writes and old disks, and 2 changes, then 7 more rounds, 5 minutes | 210,941 | 50, 15, 48 | 0 |

`clock_step` was not injected, for lack of libfaketime. The first run's own check had not ended after 4 minutes, so its report of rounds is lost; `verify check` of d64247f6 checked its histories in 86 s. In that run 17% of the reads and 128 writes failed.
Apart from the faults of all nodes, they failed mostly while the kill trials and a simulation ran on the same CPUs, half of the reads with `OVERLOADED`. The second run had no such neighbour, no `OVERLOADED` and no write with an unknown outcome.

### Changed tests

| Test | Verdict |
|---|---|
| `EntryBuilderTest`, now `EntryProducerTest` | Had lost the write after each chunk of a fuzzy scan, and the byte counts after a view is dropped. Both are restored. |
| The simulator's wait for purges | Weaker: after seeds had failed, it left the 30 s of the final calls and got 120 s. Kept, because the promise is 10 minutes, the one real stall was fixed, and every node's epoch is now checked. In 51 seeds the waits took 0.9 s at the median and 16.4 s at most. |
| `AsOfIndexTest`, `test_training.py`, `FileLoaderTest`, `LoadEndToEndTest`, `KafkaEndToEndTest`, `RandomCommandsTest`, `CostLimitTest`, `MemoryBudgetTest` | Follow changed rules, with expectations as exact. `FileLoaderTest` no longer checks a replace's rows, which the store now decides; `DataVersionTest` does. |
| `CommitDecisionTest`, `ClientFramesTest` | Lost only the cases of removed wire formats. |
| The checker's rule for a rollback's rows | Widened after a seed had failed: an archived row below the floor of an earlier retention may be omitted. That is the documented rule. |
| The checker's P6 rule | Compares key by key, which is stricter. It omits deleted keys; the scenario deletes only an unused one in those sources. |
| `TextFormatsTest`, `PrimitiveCompilerTest`, `RatisLogTest`, `RpcGuardTest`, the other tests and checker rules | As strict. `SaturatedLinkTest` is unchanged, and all 41 earlier mutations remain. |
