# Checking replaced, corrected, expired and erased rows

## Problem

The row checker relies on a row being the maximum of its writes. A replace load, a rollback, a correction, an expiry and an erasure each lower
that maximum, so none of them could be checked. The simulator also ran no loads, writer sessions, added columns, scans or memory limits.

## Options

| Option | Result |
|---|---|
| Two maxima per key: the data version and the newest write | Not built. It covers loads, but a correction's effect depends on the row that it finds. |
| An exact search over the orders of the calls | Not built. It is exponential in the running calls, and a write with an unknown outcome runs for ever. It is also the wrong model: a retried write can take effect twice, which matters once an erasure lies between the attempts. |
| A copy of the store's tables and archives as the model | Not built. It would share the design's mistakes. |
| The set of possible states, each with the running calls that can precede it | Chosen. Merging the paths to one state keeps it polynomial. It takes 2.6% of a seed's CPU time. |

The model knows no staged table and no archive. It has one winner of all writes, and a version serves that or its own row.

Writing it down before the store existed gave six counterexamples to the first design of corrections, in which the correction's epoch came first in the
row order. In the worst, a rollback preferred an archived correction to every later write. A correction now takes the position of the row that it replaced.

## What the seeds found

| Fault | Frequency | Fix |
|---|---|---|
| A scan missed a row that a reader had returned from a decided entry | 1 of 40 seeds | The first page waits for that entry. |
| A row that expired during a load returned at the switch | 3 of 200 | The sweep removes the staged row in the same entry. |
| An expired row returned at a reshard's switch, and stayed because the retention had been removed | 1 of 300 | Nothing expires during a reshard. |
| The delayed first attempt of a checkpoint moved a writer's positions back | 1 of 300 | Checkpoints have a sequence number. |
| A gate that waited for a row in flight opened when the shard's primary changed | 2 of 300 | A row that a new primary finds at once prolongs the wait. |
| A follower never applied the last entry of an idle shard, whose commit announcement was lost, so its purge never ended | 1 of 60 | It asks the primary after a second. |
| A switch during an erasure served an older row of the key, because the merge had skipped the newer one | 1 of 1,500 | The merge ends after the erasures that it met. |
| A node never received the deltas of a lost grant again, and stayed without a lease | 1 of 1,500 | They are offered again. Only its purge showed it, so a seed now checks every node's epoch. |

For the reshard, forwarding the removals was rejected: a new primary restarts the export and would lose the unsent ones, and both sets of shards serve
reads for a moment. The price of the suspension is that expired rows take memory until the reshard ends.

## Wrong guesses

- A write that repeats one row counts the copy as superseded. The first checker called that impossible.
- A longer retention ignores writes up to one fence time ahead of the old floor, because a primary with an older image still expires them. The model
  has two floors for that reason: one for removals, and a higher one for ignored writes.
- Lowering the memory limit of every simulated node, to fill it quickly, made an overload test run out of memory. Only the seeds use the low limit.
- Purges first counted towards the 30 s of the final calls, which three of 1,500 seeds exceeded with slow syncs and tiny chunks. Moving the wait behind the
  final writes concealed the node without a lease. It now comes before and after them, with a limit of its own.
- A seed lasts a minute, and hid that the states multiply in a five-minute history of `genlock verify`: the check did not end in 150 s. Each version kept every
  correction that it may have had. Forgetting the versions that no later rollback restores, and the superseded writes, brought it to 8 s.
- A rollback that omits a written row below the higher floor also lacks the file's row that it had replaced. The model expected the file's row, in 1 of 2,000 seeds.
  It now applies that floor to every row that a rollback takes from an archive.

## A review of loosened checks

| Check | Finding | Now |
|---|---|---|
| An apply, load or write may lack memory | Accepted at any time, and for writes from the first fault on | Only during a memory fault, and for one lease after it. The first 5,000 seeds found that a registry node which led again used the memory figures of its earlier term. A first margin of 1 s was too short for an election. |
| The final calls | With three promotions, the liveness check passed if any one succeeded | Each must succeed, and the second rollback may fail only as `GENERATION_NOT_MAINTAINED` |
| `--max-delete-fraction` in the Kafka test | Needed, because the snapshot omits every key | The test first shows the refusal without it |
| The alert for rejected records | Its term for a source that rejects before the first scrape was no longer reached | A second Prometheus server starts after the rejection |
| `MemoryBudgetTest` | As strict as before, for the new rule | Unchanged |

A key's model now gets its erasures and switches when it is created, so the order of the checker's passes no longer decides which keys they reach.
