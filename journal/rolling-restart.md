# A rolling restart at peak load

## Problem

At 600,000 vectors/s and 100,000 rows/s on six stores, a rolling restart had read p99 of 24 to 41 ms in 0.4.0, against 7 to 10 ms in 0.3.0, and clients refused writes.
The suspects were the start's warm-up, which its limit of 3 s cuts short, and a node that counts as healthy while it still compiles.

## Method

A temporary patch of the load generator printed, each second, the reads over 10 ms with their parts and their store, the longest write and the failures. A script sampled every thread's run and wait times.
*Six stores* means `dense.yaml` with 150,000 customers on 32 vCPUs. *Three stores* means 40,000 customers and 200,000 vectors/s on 10 CPUs of a shared machine, with two CPUs for each store.
There the load process itself stalled for 30 ms at times, so those runs say little about read latency.

## Where the time went

A restart on three stores, before the changes, in one run:

| Step | Seconds | Limit |
|---|---:|---|
| Start of the JVM | 3 | Loading classes |
| Loading 660 MB from the disk, beside the warm-up | 9 | The node loop, at 65 to 99% of a CPU |
| Compiling 600 views | 3 | Both CPUs |
| Copying what it missed, until it is a reader of all shards | 7 | The node loop at 55 to 80%, beside C2 at 55 to 65% |
| Serving, until C2 takes under 20% of a CPU | 7 | C2 |

The next node stopped before the last step. On six stores, in the two runs of six in which the host took no time, the three seconds after that stop had 40,000 and 75,000 reads over 10 ms, and 77 to 91% of them
belonged to the restarted node. A window of 10 s misses the target from 60,000 such reads. Both runs ended before the second store was back.

Writes had another cause. In two of three runs on three stores, the saved rows fell from 100,000 to about 60,000 a second for 3 to 4 s during the copy, and a write took 3.6 and 4.4 s.
Clients refuse pushes from a backlog of an eighth of their timeout. `CatchUpPacer`, which 0.3.0 did not have, lets a shard commit half as many bytes as it copies. The joiner copies all shards at once, and the snapshots of the busiest were 70 MB in chunks of 256 KB.
So those shards were throttled for their whole snapshot, although the node as a whole copied about three times as fast as the writes came.

## Changes

**`/replicated` waits for the compilers.** It answers 200 once the node has been a reader of all its shards for 2 s in which the compilers worked for at most a fifth of the time, or for 30 s.
`/health` is unchanged, so that a cluster starts as quickly as before. The benchmark used to continue on `/health` and the registry's count of replicas, which was equivalent to `/replicated`. It now asks `/replicated`, as the manual says.

**A joiner's first pass is not paced.** Pacing begins when the joiner has what it lacked at the start, or when the shard has committed that many entries again. A joiner that is slower than the writes therefore still joins.

| Three stores, one rolling restart each | Write p99, ms | Longest write, ms | Fewest rows saved in a second of the stores' restarts |
|---|---:|---:|---:|
| Before, with 8 clients instead of 4 | 295 | 522 | 76,000 |
| `/replicated` waits | 1,827 | 4,424 | 57,000 |
| Also the free first pass | 79 | 250 | 89,000 |

I take the difference between the first two rows for chance: whether a busy shard needs a snapshot depends on its last checkpoint, and a single restart without either change had the stall of 3.6 s.

On six stores with both changes, in windows of 10 s. Both runs were ended after 290 s.

| Run | Wait of the vCPUs for the host | Stores restarted | Read p99 of the windows, ms | Refused writes in the restart |
|---|---:|---:|---|---:|
| 1 | 670 s | 3 | 6 to 14 in the first 50 s, while registry nodes restarted, then 2 to 8 | Not recorded |
| 2, with the longer warm-up below | 18 s | 4 | 2 to 8 | 0 |

Run 2 began with a kill and a pause, at p99 of 6.1 and 6.5 ms. In its worst 10 s, about 25,000 reads took over 10 ms, while the first store copied its shards. No read failed in it, not even in the warm-up.
Run 1 refused writes in its warm-up, while the caches joined on the contended host.
**These are not three alternating runs against 0.4.0, and neither reached the sixth store.** The gain in read latency was not split between the two changes.

**Cost.** Under this load a store's restart takes 33 to 46 s instead of 15 s. C2 needs about 10 s of CPU time after the first reads, and gets what the loops leave.

## Without a gain

| Change | Result |
|---|---|
| The warm-up's limit counts from the end of the disk load | On three stores it answered 41,000 to 55,000 reads instead of 10,000 to 23,000. On six, C2 still took 9.2 to 10.7 s after the first reads, against 8.8 to 11.2 s, and the restart was no shorter. Most of that work is the write and replication paths, and the log showed `ReadExecutor.execute` being compiled again for the real traffic's classes. Not kept. |
| C2's thread at `SCHED_IDLE` | One quiet run each: the cold node still had 90% of the slow reads after the next stop, 40,000 instead of 75,000. Not kept. |

Stack samples of the clients' loops during a kill showed no stall in the code for failures, so the client has no warm-up for it.

## Not tried

- The JDK's ahead-of-time cache. Like the [class-data archive](restart-time.md), it fits one JDK build, so each installation would have to train its own.
- A warm-up of the write and replication paths, which would need a second node in the process.
- The other stores discard compiled replication code at their first failover and their first copy: about 80 and 40 deoptimizations, mostly for lists and messages of new classes. C2 then takes 30 to 70% of a CPU for 2 s.

## The warm-up of `aggregates.yaml`

A million reads had failed there. In five earlier runs, 84 to 98% of the failures were `OVERLOADED`, the clients' shedding. The [other failures](bugs/reads-fail-behind-a-backlog.md) were not traced separately.
With this release's faster event paths, one run on three stores at 100,000 vectors/s failed no read in the client. The cold load generator was 75,000 reads late beyond their timeout in its first 3 s, and did not send them.
