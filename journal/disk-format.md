# Log and checkpoints, not RocksDB

## Problem

Rows are served from memory, so the disk is needed only for durability, restart and catch-up. The
target is 500,000 source rows/s x 3 rows x 3 replicas over 6 nodes, or 750,000 rows/s per node, and
recovery of 50M rows within 20 s. The first design kept the log and every row in RocksDB.

## Measurement

`DiskBenchmark` and `RocksDbBenchmark` (commit b7de0a3, reverted by 9adfc32) do the same work: 48
shards, synced entries of 384 rows of 84 incompressible bytes, 10M inserts and then 10M random
overwrites, all applied to the off-heap tables. RocksDB had no compression, 128 MiB memtables, 4
writer threads, 6 background jobs, no write-ahead log for rows, and the log in a second database.
Three alternating rounds on a 32-core VM at load average 35, so CPU is the steadier figure.

| Design | Written rows/s | CPU µs per written row | Restart, 10M rows | CPU µs per recovered row |
|---|---|---|---|---|
| Log and checkpoints | 1.47M, 1.71M, 1.80M | 1.16, 1.16, 1.08 | 6.8, 6.7, 6.2 s | 1.16, 1.29, 1.14 |
| RocksDB, skip list | 0.38M, 0.45M, 0.66M | 5.5, 5.1, 5.2 | 4.0, 4.8, 4.2 s | 1.85, 2.10, 2.17 |
| RocksDB, vector memtable | 0.70M, 0.81M, 0.71M | 3.1, 3.1, 3.3 | 4.9, 4.2, 4.0 s | 2.16, 1.51, 1.57 |

RocksDB restarts faster: it was closed cleanly, scans with 4 threads and yields each key once, while
the log was at its limit and replays overwritten rows too. It loses on what runs all the time, at
2.7 to 4.8 times the CPU per write, spent on a key order that nothing uses. Log and checkpoints won.

## Recovery misses its target

With 50M rows and a full log (9.4 GB), recovery took 24.2, 27.4, 30.0 and, under a profiler, 30.4 s.
Verifying the log took 2 to 3 s of that. The rest is one thread putting up to 100M rows. Faulting
pages in on another thread gained the most (see row-tables.md); four such threads gave 23.7 and
28.9 s, too close to call, so there is one. Skipping superseded entries in the second pass was not
timed alone.

Not tried: a log limit of half the checkpoints' size, which replays a quarter fewer rows at worst
but writes 3 bytes per logged byte instead of 2; and replaying shards in parallel, which needs tables
with more than one owner thread.

## Telling a torn tail from damage

A bad checksum at the end of a log is normal after a crash and fatal otherwise, and a log cut at a
record boundary has no bad checksum at all. Options, reasoned and not measured:

- Treat a valid record after a bad one as damage. Wrong: a disk may save the sectors of one unsynced
  write in any order. It also misses truncation.
- Sync a marker after each sync of the log. Exact, but every commit waits for two syncs.
- Write the marker (`bounds`) before acknowledging, and sync it in the background. Chosen. It is
  exact after a process crash, and after a power loss it covers all but about the last 100 ms.

The tests flip a bit in every byte, cut every file at every length and delete every file, and expect
a corruption error that names it.
