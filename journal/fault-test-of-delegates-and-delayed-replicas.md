# An independent fault test of lease delegates, delayed replicas and shard loops

The machine had 32 cores and a load average of 35 to 105, so no latency below is a benchmark.

## On processes

An independent load program recorded every call of three Java clients and a gateway, and its own checker judged them. Five stores ran pushes, corrections, replace loads, rollbacks, erasures, rollouts and writer sessions.
It found no violation in 153,349 read rows and 51,108 written ones. Its workload for the gates did not run, because its set-up needs a source with a `max_lag` of 4 s to stay current.

| Fault | Failed reads | Longest write |
|---|---|---|
| The registry is killed for 12 s, or cut off for 35 s | None | 0.3 s |
| During an outage, one store is paused or killed | None | Until it resumes, or the registry returns |
| During an outage, all stores are paused, or restarted | While they are down | 6.4 s; 17 s |
| During an outage, three of five stores are killed; then `confirm-stopped` | While they are down | 24 s; five timed out in a second round |
| The registry is cut off together with one or two stores | In three of four rounds | Until the cut ends |

With six stores and every keyspace delayed, 15 rounds of pauses, kills, cuts, reshards and registry outages with a store's failure gave no violation in 115,291 read rows, and no failed read or write.

`genlock verify --delayed` **failed** twice, without a wrong answer. The first run found [a bug of reshards](bugs/slow-cluster-never-switches-reshard.md). After its fix, 26 reads of 612,223 calls failed while a killed store rejoined.
In those seconds the registry also failed a store that had no fault, at a load average near 100. That suggests starvation, and does not prove it.

Twelve cuts of the registry leader, each 2 s after a follower's cut had healed, failed no read. That script takes 7 minutes by design.

## In the simulator

Of 600 seeds from 5000, none had a wrong answer, and two failed.

| Seed | Finding |
|---|---|
| 8 at 9aae9ba7 | Its "more than 20000000 events" were empty rounds of a merge that waited for an archive. With only 666654e3 and ebf0b555 applied to that commit, it passes. |
| 5267 at 443b8e8c | Two of a term's three delegates got empty disks, and the third restarted. Nothing could confirm an epoch, so the cluster waited for an operator. |
| 5384 at 443b8e8c | A write was refused for memory 1.06 s after the simulator had dropped its ballast, where it allows 1 s. A loop of that store was paused, which probably kept the ballast from being freed. The check is unchanged. |

## Open

Each has an expected failure in `LeaseDelegateTest`.

- **`lost-delegate-disks-need-an-operator`.** A successor with another disk does not prove that a delegate has ended, so no safe automatic rule was found. `confirm-stopped` works while that successor runs.
- **`registry-with-few-stores-fails-reads`.** A leader that hears one store marks the others failed, although it cannot confirm that epoch. Clients learn it from that store, and leave the nodes that still serve.
  Failing no node until the delegates can confirm would repair it, but `confirm-stopped` and the rebuild of lost nodes need those verdicts.

## Changed tests that were reviewed

| Change | Verdict |
|---|---|
| Two expected failures deleted from `RevocationTest` | Only the revocation had a replacement. The other's raised an epoch without moving a route. `readOfAMovedRouteContinuesAtNodesThatLackItsEpoch` restores it. |
| `ScenarioTest`'s node without the registry | Its replacement is as strict. |
| `AlertEndToEndTest`, `ConsoleEndToEndTest` | Every alert still fires once. The console's old banner was deleted with its cause. |
| `KeyState`, `RowPositionTest` and `StreamRowTest` for the row order | They follow the documented order. Three expected failures now pass, and the scenario no longer avoids the millisecond of an as-of time. |
| `StreamRowTest`'s tied records of two partitions | The refusal moved from the write to the rollback, before which neither record is served. |
| `CachePlacementTest` waits 60 s instead of 20 | It now waits for four reshards in turn instead of one. |
| `DelayedReplicaTest` measures after a warm-up | Its bound of 750 ms does not cover a client's first writes, as the manual says. |
