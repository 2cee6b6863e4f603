# Bytes per row, and a store's resident memory

## Problem

On `dense.yaml`, tables took 212 to 275 bytes per row and replica, and Valkey's `used_memory` 108. Storing each value once leaves one table per source, but three of the four keyspaces are also cached on all six nodes,
which adds 26% of rows. A stored row may therefore take 85 bytes. The stores held 27 GB, and Valkey about 9.3.

## Roofline

| Bytes per stored row | Least | Before | Now |
|---|---|---|---|
| Values, null bits and derived strings | about 62 | 62 | 62 |
| Key | 2.5 | 8 | 2.5 |
| Tag, flags, event and created time | 4 | 21 | 4 to 7 |
| Record header | 0 | 4 | 3 |
| Rounding and unused blocks | 0 | 7 | 4.5 |
| Index | 4 | 10 to 20 | 10 to 15 |

## Changes

From `ProjectionBenchmark`, with 6.6M rows. The first line is calculated.

| | Bytes per row | Cost |
|---|---|---|
| Records as they were | about 109 | |
| Tag once per table, no leading zeros in `int64` keys, created time as a difference, smaller blocks | 89.2 | Not measured alone |
| Index segments grow by 1.5 and 1.33 instead of 2 | 86.8 | At most 5 ns per lookup, within the noise |
| Event time as a difference to the table's first row | 82.7 | None seen |

**The workload favours these encodings.** Its keys are small integers, its created times equal the event times, and all its rows are dated within minutes. Random 8-byte keys add 5.5 bytes, a writer's own created time 3 to 4,
and a table that is over six days old 2. Valkey's keys would grow too, but with all three Genlock would take about 1.1 times its memory. `RecordLayoutTest` has that case: 48 bytes of key and values take at most 86.

A segment of three quarters is a buddy block whose last quarter is freed at once. Record blocks were cut from 256 to 16 KiB so that they fill those quarters, which would otherwise be resident but uncounted.
My first split gave both halves three quarters, and would have looped forever when most keys fell into one. Blocks of 32 records were a mistake too: rows of 100 KB then took 2 MiB blocks, and a small node filled early.

Not built: 4-byte alignment, which saves 2 bytes but halves the address range and lets a header span two cache lines, and 4-byte slots, which save 6 but make growth read every record.

## One record group per entity key

`df040c8e`, reverted by the next commit, stored all of a key's rows in one record, with a bitmap of its sources and 2-byte offsets. Three runs on a loaded machine, the least of 300 rounds, before the last change above:

| | Bytes per row | CPU ns to find and copy a row |
|---|---|---|
| One table per source | 86.9 | 96 to 114 |
| One group per key | 73.8 | 185 to 215 |

I expected groups to be faster, with 4 probes per vector instead of 8. But slot, bitmap, offset and row are four dependent misses, and a courier's group is 8 KB. The prototype copies each small field through a buffer, so a tuned one would narrow the gap.
Tables stay: with groups a row that changes size copies the whole group, and dropping, scanning or replacing one source visits every key of the shard.

## Resident memory

A store's live heap is about 50 MB, but ZGC spread it to its soft limit of 1 GiB and kept what a load had needed. The limit now follows twice the heap in use after each collection, from 192 MiB, and unused heap is returned after 10 s.
A fixed low limit would collect a large catalog without pause.

`dense.yaml` on a quiet 32-vCPU machine at 1,200,000 vectors/s, three alternated runs. Valkey's figures are scaled from one run with a quarter of the keys.

| Six stores | 046ec18 | 59c9d80a | Valkey |
|---|---|---|---|
| Tables, GB | Not reported | 8.84 to 8.85 | 8.60 |
| Proportional set size, GiB | 25.5 | 12.0 to 12.2 | |
| Of that, heaps | 6.3 | 2.3 to 2.5 | |
| Resident at the end, GB | Not reported | 12.9 to 13.2 | 9.27 |
| CPUs of the collector's workers | 0.06 to 0.09 | 0.04 to 0.10 | |

That is 1.03 times Valkey's tables and 1.39 to 1.43 times its resident memory. The relative event times came afterwards. They cut a quarter-size cluster of three stores from 88.0 to 83.8 bytes per row (one run each),
which would make the tables 8.4 GB, or 0.98 times. That was not run at full size.

## The share of a machine

Tables got half of 80% of a small machine. A store now takes all but a sixteenth of it, the heap keeps its size of a fifth, and the allowance for the JVM and its buffers is 160 MiB plus a sixth of the heap, instead of a whole heap.
That is about 295 MiB on a 4 GiB machine, and the stores above held about 245 MiB outside their heaps and tables, prepared pages included. **No 4 GiB machine was run with full tables.**
The registry's estimate of table overhead fell from 32 to 16 bytes per row, or it would have left a quarter of the memory unused.
