# The speed of a training set

## Problem

10M history rows and 1M labels took about 12 times as long as DuckDB's `ASOF JOIN`. The goal is 2 times, and is **not met**: it is now about 7 times.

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

## What is left

About 6 s are still serial. From the profile, in seconds of CPU:

| Part | Seconds | Idea, not tried |
|---|---|---|
| Start: the command line, CEL, and unpacking DuckDB's library | 1.6 | Open DuckDB while the views compile |
| Appender flushes, each a query and a commit | 1.4 | Flush by bytes instead of every 2,048 rows, or on another thread |
| Reading the labels, building the index, and transforms | 1.5 | Primitive label columns; transforms in parallel ranges |
| The final `COPY` | 1.1 | Write ranges in parallel, without the positional join |
| Cache misses in `offerRow`, parallel | 6.1 | Look up a chunk's keys together, and encode only the rows that win |
| JIT compilation and collection, parallel | 4.7 | |

The start alone takes as long as DuckDB's whole run, so the goal needs most of these.
