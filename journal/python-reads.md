# Reads from Python

## Problem

Python must not re-implement routing, leases or staleness, so it reads through the gateway. Each Python object per value costs more than the whole
Java read, so the response has to be usable as arrays.

## Layout

One protobuf message per feature would cost Python work per feature on every call. The response instead has one buffer per type, one status matrix, and event
times per view; names and types come once, from `DescribeReader`. `to_numpy` is then one assignment per type. The per-feature layout and Arrow IPC were not built
or measured. Arrow would have added its Java library to the gateway.

The lease is sent as the time from the request's arrival to the lease's end. The caller adds it to its send time, which is earlier than the arrival, so the
result is safe and the gateway's own processing time is not counted twice.

## The worst gap

80 features from 8 views, `python/benchmarks/read_latency.py`, a 32-core machine shared with other work. Each pair ran alternately on two clusters. Median ms
of `get_vectors` for 10,000 entities:

| Packing in the gateway | Runs | Load average |
|---|---|---|
| `FeatureVector` getters, column by column | 95, 95, 113 | 40 to 62 |
| `FeatureBatch.copyColumn` over all vectors | 87, 76, 80 | the same runs |
| The same again | 72, 75, 65 | 21 to 31 |
| `copyColumn` in tiles of 64 vectors (chosen) | 56, 52, 45 | the same runs |

Wrong guess: that the getters' indirection was the cost. Removing it gained about 20%, and a profile still had 78% of the gateway's samples in `copyColumn`: each
of 80 passes walked all the replies, about 6 MB, with a cache miss per value. Tiles gained another 28%.

Wrong guess: HTTP/2 flow control. A 16 MiB window, with and without bandwidth probing, gave 59 to 72 ms against 58 and 72 ms by default, so it is not set.

Reads of 1 and 100 entities took 2 to 8 ms in all variants, following the machine's load and the age of the JVMs. Back-to-back single reads took 1.2 to 1.7 ms, of which
0.4 to 0.5 ms were in the gateway's handler and 0.5 to 0.75 ms were Python CPU. `to_pandas` costs about 4 ms for 80 columns even for one row; it was left, because
sharing the conversion with training sets keeps the dtypes equal.

## The example's model

`HistGradientBoostingRegressor` used 17 cores for 10 minutes on the loaded machine without finishing its second fit of 4,000 rows, presumably in OpenMP's spin waits.
The example uses a single-threaded random forest.
