# Delayed replicas

## Problem

Every commit waited for every cache. On 48 small machines that gave a write p50 of 0.7 to 1.0 s, and any paused node stalled all writes of a cached keyspace.
A replica that no commit waits for must still keep each row linearizable.

## Options

| Option | Verdict |
|---|---|
| The primary closes time, and replicas apply on arrival | Keeps read-after-write, but one replica shows a row before another. |
| A commit time on a reference clock, recorded by the witnesses | The first design. It needs witnesses that refuse late decisions, dating on two references, a wait after cold recovery, and a protocol for changing the delay. Not built. |
| The time in the log entry | An undecided entry passes its time, so hot rows are unreadable for a whole failover. |
| Windows from the commit alone, without a chosen time | Correct, but each entry has a window of a round trip plus 2% of the delay, so a hot row is nearly always held. |
| **The primary chooses a time within bounds that anyone can derive from the commit** | Built. The commit protocol is unchanged, a closure is an ordinary read barrier, and a failover only widens a few windows. |

Three choices removed the other rules:

- **Polls instead of pushes.** The voter keeps no subscription, and queues nothing for a paused replica. The closure counts from the poll, and the polls sample the voter's clock, so no reference clock is needed.
- **The delay belongs to a shard for life.** A reshard changes it, and already has the seal and the fence that a change needs. It also moves the voters into the tier.
- **Only keyspaces that every node caches are delayed.** A spread keyspace has three replicas, so it gains nothing. Its voters live beside the delayed replicas, which keeps one message per vector.

`DelayModelTest` passed 400 seeds at its first run, and catches each of its 17 mutations.

## Wrong guesses

| Guess | Found by | Repair |
|---|---|---|
| A correction's positions need no delay, because its write has one | The simulator: positions showed an erasure before reads did | They are withheld too, so a correction waits twice. Only a reshard's imports and a scan's earlier pages are exempt. |
| A voter may drop an entry once it is visible, since the disk has it | `verify --delayed`: 11 reads failed, and joins took 25 s. Purges checkpoint the log, and a donor is half a second behind. | Entries stay for 10 s. The same run then had no failure. |
| Readers need only be added to the roster | The same run | A replica that copies again is removed. |
| A drain may leave no node for replicas | The simulator | It is refused. |
| Congestion control needs no change | Reading `DelayProbe` | A voter throttles only on the delay that all its peers share. |

## Measurements

In the simulator, with three voters and three replicas, writes took 0.54 to 0.67 s and reads under 0.1 s while one replica was paused, one killed and one slow (`DelayedReplicaTest`).
`verify --delayed` on six stores checked 200,990 calls without a failure. Its slowest write was 957 ms with a paused replica, 1.3 s with an isolated one, and 2.2 s with a killed voter.

24 store processes on 9 shared, overloaded cores delayed four keyspaces within 25 s, and answered 3,000 vectors/s with 1.01 messages each and none wrong, at 10,000 rows/s. Their latencies say nothing, since the load average was 50 to 100 on 32 cores.
In one of those runs, writes were refused with `OVERLOADED` after a store was paused, while a build shared the cores. That preceded the last three repairs, and its cause was not found.

## What was not deleted

Scheduled visibility stays: clusters below 24 nodes use it, as do small shards whose pending rows are read heavily.
Relays and half rounds stay too. Without them, 4 cases of `SlowStoreTest` and 2 of `ScheduledVisibilityTest` failed, which was not examined, and a keyspace that is pinned to `all_nodes`, or lacks the memory for its reshard, still needs them.

## What is left

- **Bytes.** Each voter node sent its rows to every replica, which [forwarders and cells](cells.md) have since changed.
- A correction reads its shards' positions in turn, and each waits for the delay.
- A client that has no announced round sends 16 small messages and then waits for a reply, so its first writes took up to 835 ms instead of 665 ms in the simulator.
- A scan's earlier pages can be up to 0.6 s ahead of reads.
