# The speed of a training set

## Problem

10M history rows and 1M labels took about 12 times as long as DuckDB's `ASOF JOIN`. The goal is 2 times, and is **not met**: it is now about 7 times DuckDB's query alone.

A CPU profile had 12.3 s in the serial `TableWriter.appendRow`, mostly in JNI calls that the appender makes for each list. The threads that read the history
had 13.5 s in `AsOfIndex.offerRow` and 5.8 s in the JDBC fetch, most of which decodes strings by calling back into Java.

## Changes

The data is that of `python/benchmarks/training_set.py`. All versions ran alternately, three times, on 11 cores of an AMD EPYC machine, 8 of them shared with other work.
Each row includes the changes above it. Every output file equalled the old one byte for byte.

| Version | Wall time, s | CPU time, s | Own gain, by medians |
|---|---|---|---|
| Before | 23.0, 18.8, 20.8 | 53.1, 45.1, 49.7 | |
| Scalar columns for up to 64 values in a row | 12.6, 12.6, 15.7 | 41.7, 40.2, 49.3 | 8.2 s wall, 8.0 s CPU |
| `KeyDictionary`, and a row comparison without `Comparator` | 11.0, 14.2, 13.2 | 35.0, 43.4, 41.2 | Within the noise |
| Parquet read from chunks | 10.8, 12.7, 10.7 | 32.3, 40.3, 33.1 | 2.3 s wall, 8.1 s CPU |
| DuckDB, whole process through JDBC | 1.8, 1.9, 1.5 | 6.8, 6.8, 6.1 | |

The runs vary by as much as the last two changes gain. Single profiles show `offerRow` falling from 13.5 to 6.5 s of CPU with the dictionary, and the fetch and
conversion from 6.3 to 3.8 s with chunks, so the table probably credits chunks with some of the dictionary's gain. DuckDB's query alone took 0.7 to 0.8 s. It computes no statuses, and knows no created times.

Lists remain for more than 32 features, because wide tables spill (`bugs/wide-training-set-never-ends.md`). The limit of 64 values is cautious, and was not tuned.
Chunks serve only files whose selected columns are bools, 32- and 64-bit numbers, strings and times: the driver's vectors have no lists or blobs. They stream: the first chunk of a query
of 200M rows came in 0.01 s under a memory limit of 200 MB. `load` shares this reader, and was not timed.

## Batched lookups and overlapping steps

A CPU profile on a loaded machine had 43 s: 22.6 in the history's readers, of which 10.6 were cache misses in `offerRow`, and 9.4 on the main thread. There, the appender's flushes took 2.4 s,
because the driver plans and commits a query for every 2,048 rows. The earlier idea of flushing less often is impossible for that reason.

**Roofline.** The readers need 1.3 s of CPU for DuckDB's decoding, and four overlapped cache misses per row, about 0.4 s. On 8 threads that is 0.2 s. The serial floor is the JVM's start, unpacking DuckDB's
60 MB library and the `COPY`, estimated at 1.5 s on quiet cores. That is already 1.7 times DuckDB's query, so a target of 2 times leaves 0.3 s for the join itself.

Three alternating runs on 12 CPUs at a load average of 80 to 130. Each row includes those above it, and every output file equalled the old one byte for byte.

| Version | Wall time, s | CPU time, s | Own gain, by medians |
|---|---|---|---|
| Before | 20.7, 22.0, 18.9 | 44.3, 50.6, 42.1 | |
| `OfferBatch`: each step of the lookup for 256 rows, a bound on each slot's order time, and unboxed columns | 16.6, 16.5, 16.3 | 36.7, 37.1, 35.8 | 4.2 s wall, 7.6 s CPU |
| An appender thread with one transaction; the views compile while DuckDB opens; the entity table is written beside the join | 14.5, 14.7, 14.3 | 37.2, 38.2, 37.7 | 2.0 s wall, for 1 s more CPU |

The parts of a row were not timed alone. In profiles, the offers fell from 10.6 to 3.9 s of CPU, and the main thread from 9.4 to 5.3 s.

On 12 CPUs of an otherwise quiet machine, whose other CPUs ran a backfill, with `training_set.py --runs 2 --duckdb`:

| | Wall time, s | CPU time, s |
|---|---|---|
| Before | 9.6, 9.4 | 29.8, 27.8 |
| After | 7.3, 5.9; 6.5, 6.5; 7.0, 6.9 | 23.2 to 29.1 |
| DuckDB 1.5.1, the query alone, with equal values and statuses | 0.85 to 1.35, median 0.93 | 6.1 to 8.6 |

Two of the three invocations with the old code hit the measurement's timeout of 85 s, and printed nothing. The earlier table compares with DuckDB's whole JDBC process, which takes twice as long as the query.

| Not kept or not built | Why |
|---|---|
| Transparent huge pages | In two incomplete runs, system time was 8.6 and 1.8 s against 3.0 s. |
| Encode only the rows that win | A losing row above the size limit would no longer be refused. |
| A Java table function instead of the appender | Its vectors have no lists or blobs, so both paths would be needed. |

## What is left

The main thread's wall time, from one profile on the loaded machine:

| Part | Share | What stands in the way |
|---|---|---|
| The pass over the history, on 8 threads | 39% | 1.4 µs of CPU per row: 0.32 for the driver's JNI calls for each string, 0.39 for the offer, and the rest for passing and encoding single values. It needs a reader that works column by column. |
| The view's table | 16% | One appender for a table, to keep the order |
| Start, and unpacking DuckDB | 14% | The driver unpacks its library in every process |
| Building and finishing the index | 10% | The dictionary is filled on one thread |
| Reading the labels | 6% | They are boxed, and must fit in the heap |
| The `COPY` | 5% | A positional join runs on one thread |
