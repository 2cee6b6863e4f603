# The point-in-time join

## Problem

A label at time T needs the greatest row, by `(event_time, created_time, bytes)`, among those visible at T. A correction that was created later must not be seen earlier.

## Options

- **DuckDB's `ASOF JOIN`.** It orders and filters by one column, but rows rank by event time and become visible at their created time. It would also need the row order
  written again in SQL, and the encoded rows copied into DuckDB. Not built.
- **Sort the labels and stream the history (chosen).** `AsOfIndex` offers each history row to the first label of its key that can see it, and then takes a running maximum
  with the store's `RowOrder`. The history is read once, unsorted, by the loader's readers. DuckDB reads the files, holds the result columns and writes Parquet. The cost is that
  the labels must fit in the heap.

10M history rows and 1M labels on a shared 32-core machine:

| Conditions | Seconds |
|---|---|
| Load average 37, answers checked against `pandas.merge_asof` | 15.3, 15.1, 18.1 |
| Load average 42, `-XX:ActiveProcessorCount=2` but not pinned, with the profiler on | 23.4 (43 s of CPU) |
| Load average up to 73, pinned to 8 cores that other work also used | 36.3, 30.7, 42.6 |

About half of the time is the pass over the history. Its hottest methods were the key lookup and the comparison with the slot's current row. It was not tuned.

## What the property test found

The test writes random rows to a real cluster in rounds, records what each round serves, and compares it with one training set built from the whole shuffled history.
All three seeds failed at first: DuckDB's Parquet dictionary stores 0.0 and -0.0 as one entry. The output is now written with `DICTIONARY_SIZE_LIMIT 0`.

## Source numbers

A manifest embedded the source's definition but not its number, so `--source stats@2=...` could not be checked, and history in minutes would have been read as seconds.
Manifests now carry `source_number`, which is outside the id, like the view's number.

## Rows from the future

A store serves a row dated up to 5 minutes ahead as soon as it is written. The join hides it until its event time, because a wrong created time would otherwise leak the future into training.
