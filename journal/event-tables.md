# Events in the store

## Problem

A read needs all events of a key in one lookup, and a key can have 10 of them or 5M. Logs, checkpoints, joins, reshards, backups, data versions, expiry and erasure all handle one row for each key, and most past bugs lay where two of them cross.

## Representation

| Option | Outcome |
|---|---|
| A key's event set is its row, merged by a second `MergeOperator` | Not built. Each copy, scan and sweep would handle rows of unbounded size, and as-of times would cut through a row. |
| The identity is in the row key, and each caller that routes a key knows the source | Not built. A removal has no row that could carry a flag, and any new caller of `KeyHash` would route events wrongly without an error. |
| The identity is in the row key, and the key announces itself | Chosen. The suffix costs 8 bytes in each logged row. An ordinary key of at least 16 bytes has it with a probability of about 2^-61, and is refused. |

Only `KeyHash`, `PendingKeys` and the choice of the table class tell events from other rows. The merge operator is the existing one.
A scan's cursor has 28 bits and cannot hold a position within a key, so the table keeps positions and the cursor names one. A scan in the order of chunk ids needs no state, but would never end under a key that is written faster than a paced sweep reads.

## Memory

An event of the benchmark has three keys, an id, a float and a bool: 55 bytes as a row and 32 as its key. Its difference from its neighbor takes 32 to 37 bytes.

| 4M keys with 10 events, loaded in order of time | Bytes |
|---|---|
| First version | 5.1 GB |
| Compaction paced by the writes | 2.13 GB; the goal was 2.5 |

The wrong guess was that a grown chunk's old record would be reused. When all keys grow alike none is, and the periodic compaction moves only 25 MB/s. Up to a third of a table is still free records.

## Summaries are a cache

The design gave every key above 64 events a summary. The benchmark's view takes 38 KB for a key with 1,000 events, more than the events, and on the heap. A key therefore gets one after four scans on that replica, or at once from 4,096 events, within a quarter of the heap.
A replica that never reads a key then does not maintain it either. Moving them off the heap was not built: distinct counts, percentiles and `top_k` are object graphs, and would need the same limit.

Summaries belong to one view generation, so two generations maintain two. Sharing them would save that during a rollout, but not allow one array for all accumulators of a step.
A replica does not wait for its summaries before it becomes a reader, because after a power loss one large key would delay all shards. Reads of that key are refused meanwhile.

A retraction and the insertion of its correction are two changes of several summaries, so a read validates one lock for the whole key. The writer never waits for a reader.

## Speed

`EventTableBenchmark`, in CPU ns for each key, on a shared machine at a load average of 24 to 115. Runs of one version differed by more than the changes gain, so none of these gains is established.

| Change | Read, 10,000 keys with summaries | Write |
|---|---|---|
| One summary for each accumulator | 2,360; 3,150 | 6,790; 6,220 |
| One for each step, and the newest chunk found without the index | 2,720 | 4,710 |
| The same with 5,000 keys | 2,090 | 4,020 |
| The objects of 16 keys prefetched together | 1,020; at the highest load 2,440 to 2,840 | 2,510; 3,940 to 4,280 |

The wrong guess was that fewer objects would speed up reads. In the profile, 60% of the time went into the chain of references that leads to the tiles.

## The workload misses its goal

The goal was 70% of the dense capacity. Commit e05c5561 ran `dense.yaml` and `aggregates.yaml` alternately, three times each, on an otherwise idle machine with 32 cores: 300,000 customers, no rollouts, 12 s of warm-up and 7 s at each rate. No answer was wrong.

| Workload | Offered vectors/s | Answered | p99, ms | Messages per vector | Rows and events written per second |
|---|---|---|---|---|---|
| Dense | 200,000 | All | 3.8 to 9.9 | 1.06 to 1.33 | All 100,000 |
| Dense | 1,200,000 | All | 5.3, 9.7, 21.5 | 1.01 | All |
| Aggregates | 100,000 | 99.8% to all | 203 to 266 | 2.5 to 2.6 | 71,000 to 115,000 of 162,500 |
| Aggregates | 200,000 | 99.8% to nearly all | 371 to 688 | 2.6 to 2.8 | 23,000 to 65,000 |
| Aggregates | 400,000 | 252,000 to 297,000 | Infinite | 2.7 to 2.9 | 9,000 to 17,000 |

No rate met the limits. A timeout of the measuring script ended the three aggregate runs during their last rate; one shows a closed store connection, whose cause was not examined.

That machine was not profiled, so the cause is reasoned, from these figures and from profiles of a smaller cluster:

- Three groupings make 100,000 events 300,000 rows. With the plain rows, a store that holds every shard applies 362,500 a second, at 1 to 4 µs each, on one loop when it has two cores. That alone about fills the loop.
- Commits then take longer, so the busy zones and restaurants are nearly always pending. Most vectors go to the primaries as well, whose protocol loops hold and answer them, which delays commits further.

[Events under load](event-capacity.md) continues from here.

## Tests

`EventCrossingTest` passed 150 seeds at its first long run. The mutation that lets a write change the unbuilt part of a summary survived the random test, whose builds ended too soon, so a directed test covers it.

## Rollups are not built

`apply` refuses a window that reaches beyond the retention, and names the retention that it needs. `TileState` and the summaries' support for it exist and are tested. The store lacks the rest:

- A tile row could be an event with a reserved id, which keeps it in order with the key's events in scans.
- A view whose accumulator is new has no tiles, so the time from which a source is complete must be kept for each accumulator.
- A replace load and a rollback cut at their as-of time, which a tile row can span.
- Functions whose state holds an entity id must be refused, because an erasure cannot reach them.
