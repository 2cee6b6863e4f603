# The history node

## Problem

Training needed files from the user, so pushed and streamed rows could not be trained on, and nothing could check a served value against its past.

## What is recorded

| Option | Why not, or why |
|---|---|
| The writes, joined by event and created time as files are | The join would have to repeat corrections, as-of times, rollbacks and erasures. Those rules had caused several wrong training sets. |
| The changes to the served tables, by commit time | Chosen. Log entries hold finished rows, so the last one wins and the join knows no row order. |

The price is that a load of old rows creates no past: the log has only each key's winner, at the time of the load.

A replace load's rows are not read from the log. The node scans the table after each switch, as it does after a truncated log or a reshard. One mechanism thus covers all three.

A scan runs beside writes. If it finds a row that the log has too, the key's earlier row is unknown, and only that key is `INCOMPLETE`, until that write.
Marking the whole shard until the scan's end was simpler, but would fail every label just after a load.

Handing the old shards' last log positions to the new ones would close a reshard's gap, but needs the old shards to outlive the switch for the history's sake. Instead, a key whose rows are equal on both sides of a gap is known throughout it, because rows only advance within one data version and recovery epoch. That rule also shrinks the gap of an outage.

## Files

The design named Parquet. The files hold the store's row blocks under Zstandard instead: the join needs the exact bytes, small files merge by concatenation, and an erasure reuses the store's `ErasureIndex`. Parquet was not measured. Other tools cannot read these files.

The index is written whole at each flush. Segments are in tables, not in the index, because 200 sources with 72 shards and nightly loads make 5 million a year.

## Measurements

One run on a shared 32-core AMD EPYC machine at a load average of about 55, so only CPU time counts. Three stores held `dense.yaml` with a tenth of its keys, and `bench worker` offered 500,000 rows/s to 120 sources. The history node's JVM was told that it has four processors, and wrote to a local directory.

| Window of 10 s | Rows/s recorded | Cores of the history node | Lag |
|---|---|---|---|
| 1 | 550,000 | 1.46 | 0.6 s |
| 2 | 555,000 | 1.46 | 0.5 s |
| 3 | 491,000 | 1.45 | 0.7 s |

No gap arose until the node was stopped for 5 s. Then 21 shard logs had been checkpointed past its position. The log of a small node holds 256 MiB, and the entries that a primary keeps in memory a sixty-fourth of its heap for each loop. Making checkpoints wait would let the history fill a store's disk, so the gap is reported instead.

That run's write p99 was infinite, on saturated processors and without a control. So `bench worker` later offered 150,000 rows/s for 14 s, alternately with the node running and stopped for 8 s, at a load average of about 45.
The write p99 was 36.9, 35.1 and 24.5 ms with the node running, and 38.4, 30.3 and 27.7 ms with the pause. Each pause left gaps.

Not profiled. One file per table and flush is the likely fixed cost: 220 active tables made about 100 files a second, and the node took 0.2 to 0.3 cores at 1,000 rows/s. One file for all tables would remove that, but needs ranged reads.

## Tests

`HistoryEndToEndTest` takes serving as its oracle. Its first version expected a gap because an erasure had purged the logs. That passed once and then failed, since the primaries still had the entries in memory and no gap arose. It now reshards while the node is down. That keeps its assertions, but its gap is between two shards, so `FeatureLogEndToEndTest` restarts the store to force one within a shard.

Two runs with `-Dgenlock.history.rounds=10` and the seeds 2 and 3 passed, as did one with `-Dgenlock.history.caches=delayed`. The node is not in the simulator, because it uses threads and real files. No test crosses it with `shard recover`. In one scripted run with lost writes, 20 labels before and after the recovery equalled serving.

A node that was paused during a takeover and an `erase --wait` wrote its buffer, with the erased key, when it resumed. A fenced node now deletes the files that no index lists.
