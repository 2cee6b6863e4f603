# Event sources in the catalog, and their watermarks

## Problem

An event is stored under several keys, and its aggregates must say when they cannot be trusted. Every existing mechanism (keyspaces, data versions, retention, backup, erasure, the gate) assumes one key for each source generation.

## A grouping is a source generation

| Option | Outcome |
|---|---|
| A third kind of view and of manifest binding, and a source with several tables | Not built. Each mechanism would need a second case. |
| One source generation for each grouping, with consecutive ids | Chosen. An aggregate view is an ordinary view of one. Manifests, routes and stored formats did not change. |

The registry expands a statement about the first grouping to all of them: checkpoints, loads, rollbacks, retirement. Only data changes needed more, because they now wait for several keyspaces.

## One pair of times

No window has an upper bound, so a window overlaps a gap exactly if it starts before the gap's end. A grouping therefore needs no list of gaps, only `completeSinceMicros` and `watermarkMicros`.
The pair belongs to a data version and not to the generation: a shard switches by a log entry, possibly before its node's next lease, and would otherwise judge a shorter snapshot by the longer one's start.
Leases carry the pairs, so they create no epoch. Loads and declarations do start one, so that the caller's next read has the new pair.

## Choices that the design left open

- **Pushes.** The gate credits a push with the `max_lag` before it, and calls a longer pause a gap. For events that would make 90 days `INCOMPLETE` after one quiet minute. The pause is now the longer of `max_lag` and `max_idle`, and the history starts at the first push itself.
- **A topic read from offset 0** states that it is complete from the beginning. That is true of its records, but a topic created today would make a 90-day count `PRESENT`. Such an input closes gaps, and does not date the history.
- **`declare-complete`** waives gaps only. If it also moved the start, accepting a gap would turn an uncovered window into a number. `--since` is the explicit statement.
- **Coverage.** Every key of an aggregate has a value, so row counts say nothing. The gate instead refuses to replace a fresh generation by a stale one.
- **Ties.** A loader that dropped the earlier of two versions by the first grouping's key would lose the retraction of an event that moved to another zone. The identity now includes the other keys.

## The checker

Checking a sum against concurrent writes is a subset problem. The scenario's views instead list the window's events with `last_n`. The oracle recomputes ten other features from that list, and each event is checked like a row.
A third of the simulator's seeds run it. `EventCrossingTest` and `AggregateEndToEndTest` cover backups.

## Wrong answers found by review, before release

- A merge load with `--complete-since` after a replace load moved the start back, although the served version ignores its older rows. The statement now begins at that version's as-of time.
- The start was recomputed from the present inputs, so closing the input with the shortest history moved it back. It is now fixed before an input's start is forgotten.

## Checks

The simulator passed 600 seeds, 200 of them with events: 59,714 reads, 423 switches of data versions and 469 erasures.

The NYC green taxi trips of April 2020 (35,612 trips) were checked by hand, with 15 features over each of 1h, 1d and 7d, grouped by pickup zone as the second grouping.

| Comparison | Values | Result |
|---|---|---|
| Serving against training: 24 periods of 9 days, shifted to end at the present (242,110 events), read at two times | 286,200 each time | No bit or status differs |
| Training at each trip's time against DuckDB's `RANGE` windows: `count`, filtered `count`, `sum` (against `DECIMAL`), `min`, `max`, `first`, `last`, `distinct_count` | 106,836 each | Equal |
| The same for `mean` and `variance`, which DuckDB adds in float64 | 106,836 each | Within a relative 6.1e-16 and 1.1e-12 |
| `approx_percentile` against `quantile_disc` | 106,836 | Within 0.37% |

`last_n`, `last_distinct`, `top_k` and `approx_distinct` were compared only between serving and training, and `decayed_sum` not at all, because its value depends on the exact read time.

A training set of 10M events (500,000 skewed keys, four features up to 90d) and 1M labels took 38.2, 36.2 and 29.0 s with a 6 GB heap, on 11 cores of a shared machine at a load average of 50. The target is 30 s. It was not profiled.

## Not done

- Rollups: `apply` refuses a window beyond the retention.
- The simulator's event source has one generation, so an added column is covered only by `AggregateEndToEndTest`.
- `plan` derives its CPU and heap figures from the microbenchmarks in `aggregate-library.md`, and they were not compared with a running store.
