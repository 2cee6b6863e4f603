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

`EventTableBenchmark`, in CPU ns for each key, on a shared machine at a load average of 24 to 73. Runs of one version differed by up to 1.6 times, so only the last row's gain is certain.

| Change | Read, 10,000 keys with summaries | Write |
|---|---|---|
| One summary for each accumulator | 2,360; 3,150 | 6,790; 6,220 |
| One for each step, and the newest chunk found without the index | 2,720 | 4,710 |
| The same with 5,000 keys | 2,090 | 4,020 |
| The objects of 16 keys prefetched together | 1,020 | 2,510 |

The wrong guess was that fewer objects would speed up reads. The 12 summaries had already been fetched in parallel, and the time went into the chain of references that leads to them.

