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

## Medium pages

In 0.4.0 six stores held 9.6 GB for 4.1 GB of tables, and in 0.3.0 8.6 GB. I looked at one of three stores with 0.87 GB of tables each, 200,000 vectors/s and 50,000 rows/s, a minute after the load:

| Resident | MiB |
|---|---|
| Java heap, for 90 MiB of live objects | 590 to 915 |
| Tables, with their prepared and partly used pages | 894 |
| Code, classes, the collector's data, buffers and `malloc` | about 230 |

The arrays that a load leaves behind are in ZGC's medium pages of 32 MiB. Each age has its own pages, so seven of them held 7 MiB that moved at each collection. All of that counts as used, and the soft limit doubled it.
What 0.4.0 added to 0.3.0 was not determined. The three variants below ran side by side, one on each store. The first line is from an earlier run.

| The soft limit | Heap from 25 s after the load, MiB | Collections in 55 s | Their duration during the start and the load, s |
|---|---|---|---|
| Twice the used heap | 520 to 730 | 7 | 4.4 |
| 128 MiB above it | 290 to 450 | 20 | 7.0 |
| That, with `MaxTenuringThreshold=1` | 260 to 360 | 19 | 7.9 |
| 64 MiB above it, with a threshold of 2 | 180 to 330 | 87 | 52 |

128 MiB is too near the point at which the collector never rests, so the headroom is 192 MiB, or a quarter of a larger heap. It is never more than before.
The lower threshold gains little, and would promote the log's tail. `TrimNativeHeapInterval` returned 13 to 20 MiB at each pass, which came back; it was not kept either.

The same load for 20 s after 15 s of warm-up, on 10 CPUs of a busy machine, with 2.60 GB of tables:

| In this order | Resident, GB | p99 of the windows, ms | Server CPU per vector, µs | Load, s |
|---|---|---|---|---|
| Before | 5.32 | 6.85, 3.25 | 17.8 | 23.6 |
| After | 4.71 | 7.68, 2.59 | 17.0 | 16.8 |
| After, while the host took 16% of the stores' CPUs | 4.67 | 121, 11.5 | 17.4 | 19.1 |
| Before, ended by a time limit | | 7.01 | | 21.1 |

That is about 0.2 GB less for each store. In the third run the generator started the slowest reads 118 of their 122 ms late. These runs are too few to exclude a small cost in latency, and six stores were not compared with 0.3.0.
With [13.6 GiB of tables](full-size-rollouts.md#after-the-work-on-rollouts), the heaps of 18 stores had 217 to 397 MiB.

## The share of a machine

Tables got half of 80% of a small machine. A store now takes all but a sixteenth of it, the heap keeps its size of a fifth, and the allowance for the JVM and its buffers is 160 MiB plus a sixth of the heap, instead of a whole heap.
That is about 295 MiB on a 4 GiB machine, and the stores above held about 245 MiB outside their heaps and tables, prepared pages included. **No 4 GiB machine was run with full tables.**
The registry's estimate of table overhead fell from 32 to 16 bytes per row, or it would have left a quarter of the memory unused.
