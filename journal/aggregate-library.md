# One library for windowed aggregates

## Problem

The store and training must return equal bits for equal sets of events. Four callers need each of 15 functions: the scan of a small key, the summary of a large one, a rollup, and training's sweep.

## Structure

Each function is one state whose additions and merges commute. A scan fills one state, a rollup is a state's bytes, a summary holds states by tile, and the sweep drives a scan or a summary.

| State | Functions | Summary | Retraction |
|---|---|---|---|
| 1 to 8 longs | `count`, `sum`, `mean`, `variance`, `min`, `max`, `decayed_sum` | Tile and suffix in one array | Subtracts. Rescans a tile if it removes the last occurrence of an extreme. |
| A short list of events | `first`, `last`, `last_n`, `last_distinct` | One list, or one for each tile for `first` | Rescans if it removes a member |
| Counts by value | `top_k`, `distinct_count`, `approx_distinct`, `approx_percentile` | Counts by value and tile, and a result for each suffix | Subtracts. `top_k` refills its rankings once it has used up four spare values. |

For concurrent readers, a sequence lock was chosen over copying a shared summary, which would cost time in proportion to its size on a write. The copy was not built. A read that a write overlapped returns `BUSY`.

## Choices that the design left open

- `percentile` is 0 to 100. Rounding to 8 bits takes ties away from zero. -0.0 and 0.0 are distinct values.
- A sum of integers is an int64, and fails only while its total exceeds one. `min` and `max` refuse strings.
- `decayed_sum` has 256 bits instead of 192: rounding to a step can double a window of 64 half-lives, and a window has no upper bound. An event more than 30 half-lives ahead of the read fails the feature.
- hash4j hashes. Its sketch cannot retract or give a suffix's estimate without reading 4,096 registers, so it serves as the oracle's estimator instead.

## Measurements

`AggregateBenchmark` with ZGC and a 3 GB heap, on three cores of a shared AMD EPYC machine at a load average of about 23. The view has 12 accumulators: a sum, a variance, a maximum and a filtered count over 1h, 7d and 90d.
Events are in a heap array, so no figure includes a table lookup, decoding or CEL. The two versions ran alternately. Each cell has the medians of three runs, in µs.

| Operation on the view | Memory fetch alone | Target | First version | Now | What changed |
|---|---|---|---|---|---|
| Scan, 10 events, 1M keys | 0.10–0.21 | 0.8 | 1.27, 1.37, 1.29 | 0.93, 1.04, 0.82 | Only the benchmark: it touches the record first, as a store's prefetch would |
| Scan, 64 events, 200,000 keys | 0.46–0.53 | 2.5 | 3.18, 3.16, 3.06 | 2.75, 2.51, 2.45 | The same |
| Summary read, one key of 5M events | | 0.7 | 0.42, 0.38, 0.34 | 0.46, 0.40, 0.38 | The prefetch is a loss in the cache |
| Summary read, 10,000 keys | 1.2–1.4 | 0.7 | 4.1, 4.1, 4.6 | 1.7, 2.5, 2.6 | `Summary.prefetch` |
| Insert, one key | | 2 | 0.26, 0.20, 0.14 | 0.29, 0.28, 0.22 | The prefetch is a loss in the cache |
| Insert, 10,000 keys | 1.2–1.4 | 2 | 4.0, 3.7, 4.1 | 2.8, 3.1, 2.3 | `Summary.prefetch` |
| Insert 12h late, one key | | | 6.6, 6.5, 5.5 | 1.5, 1.9, 2.4 | Merges one event into each suffix, instead of recomputing the chain |
| Insert 12h late, 10,000 keys | | | 15.6, 14.9, 15.6 | 7.6, 8.2, 10.5 | Both |
| Sweep, 100 events and 1 label | | | 117, 167, 109 | 6.3, 8.5, 6.6 | Scans a key with at most 24 labels |
| Sweep, for each of 10,000 events with a label | | 3 | 1.27, 1.25, 1.39 | 1.31, 1.18, 1.34 | |

Rescanning a tile of 3.6M events in slices of 4,096 takes 17–19 ms, or about 20 µs a slice. Building a summary and checking it against a scan takes 0.12–0.25 µs for each event.
An insert takes 0.9–1.5 µs for `top_k`, 0.3–0.5 for a percentile, and under 0.1 for both distinct counts, with several hundred distinct values.

With `--functions-first`, the JVM has seen all 15 functions and inlines less. In one run the scans took 1.3 and 4.5 µs, and the read of 10,000 keys 3.4.

## What was still short of the targets

[Events in the store](event-tables.md) continues from here.

**Reading one of many large keys takes 2.5 to 3.7 times its target.** The wrong guess was that the processor would overlap the misses of 12 independent summaries. It does so only in a short loop, and the 24 objects then
still take 1.2 µs to fetch. In one run with G1 and huge pages, the fetch took 1.0 µs and the read 1.5. The next step is one array for all fixed-size accumulators of a key that share a step: 3 arrays instead of 12.

**Summaries are on the Java heap.** By calculation, the view takes 304 bytes for each nonempty tile, or 55 KB for a key that fills all 181. `WordKernel` addresses its state by an offset, so the shared array could move off the heap.
The counted summaries are object graphs, and keep the values of a tile that exceeds 4,096, so that retractions can end its error.

## Tests

`OracleAgreementTest` passed at its first run, and with `-Daggregate.seedCount=600`. Its random retractions did not catch a mutation that never refills a `top_k` ranking, so a second property retracts the leading values.
