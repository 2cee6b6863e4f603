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

## Sizes from 8 to 800 features

On 24 otherwise idle cores, in the fourth round after a cold start, median ms:

| Features x entities | `get_vectors` | `to_numpy` | `to_pandas` | HTTP |
|---|---|---|---|---|
| 8 x 1 | 5.3 | 0.17 | 1.9 | 2.1 |
| 80 x 1 | 5.0 | 0.18 | 5.9 | 1.9 |
| 800 x 1 | 6.0 | 0.21 | 40.5 | 2.2 |
| 800 x 500 | 30.8 | 1.4 | 43.4 | 89.1 |

Two gaps: `to_pandas` cost up to seven times the read, and a small gRPC read over twice an HTTP read. Old and new then alternated three times on 8 shared cores.

| Change | Measure | Old | New |
|---|---|---|---|
| Arrow converts without its thread pool below 50,000 rows (a threshold that was not tuned) | `to_pandas`, 80 x 1, ms | 5.5, 5.3, 5.3 | 2.9, 2.8, 2.9 |
| | 800 x 1 | 32.8, 34.1, 28.7 | 14.8, 15.1, 15.5 |
| A small gRPC read stays on its event loop | `get_vectors`, 80 x 1, ms | 2.9, 3.3, 3.5 | 3.3, 3.1, 3.3 |
| | Gateway CPU per call with 4 callers, µs; the JIT was still compiling | 1,727, 1,129, 841 | 1,491, 943, 537 |

Wrong guess: that the gateway's two thread switches were the gRPC gap. Removing them saved CPU, but the latency did not change beyond the noise. The Python process
itself uses about 1.5 ms of CPU per call, nearly all inside grpcio. `grpc.enable_retries=0` gave 2.6, 2.2 and 2.7 ms against 3.1, 2.6 and 2.6 ms; it is not set, because
it also ends the transparent retry of a call that meets a closing connection. Turning off bandwidth probing gained nothing. That gap remains.

## One vector in half a millisecond

The goal was 0.5 ms for 80 features into NumPy, and to beat a Valkey client. The first is met at the median, barely; the second is missed. All figures are from 3 cores of a machine at
load 35 to 90, where the same read varied from 0.41 to 1.5 ms, so only alternated runs are compared. The benchmark is `python/benchmarks/single_read.py`.

**Roofline.** A reply has 656 bytes, so bytes cost nothing; wake-ups and interpreter time do. Valkey's read takes 0.16 ms, of which 0.10 is Python and 0.06 one loopback round trip with the server's work.
Through a gateway there are two round trips, so the floor is about 0.22 ms with equal Python time. No gateway design beats one Valkey server unless Python spends under 0.04 ms. It could beat Valkey Cluster, whose client alone takes 0.27 ms.

| Step | p50 in three alternated runs, ms | Python's CPU, ms |
|---|---|---|
| The released client: keys through Arrow, grpcio | 3.8, 1.6, 1.6 | 1.53, 0.97, 0.94 |
| Plain keys packed with `struct` | 1.3, 1.9, 0.96 | 0.71, 0.95, 0.56 |
| And the same Protobuf messages over HTTP/1.1 on a socket | 0.42, 0.51, 0.46 | 0.12, 0.17, 0.16 |

The lease rule and the gateway's generation check are unchanged, because only the transport differs. A connection whose read timed out is closed, so its late reply cannot answer the next read.

**What remains**, in CPU per read: Python 0.17 ms, the gateway's HTTP loop 0.20, its client loop 0.125 and the store's read loop 0.08. The gateway's profile is flat, with no method above 4%, and each of its two threads
wakes twice. In a tight loop, Python's encoding takes 10 µs, parsing 1 µs and `to_numpy` 12 µs.

| Tried | Result |
|---|---|
| Armeria's unary exchange type for small requests | Wrong guess. In eight alternated pairs the HTTP loop's CPU was 1.1 to 1.4 times Python's, with and without it. Reverted. |
| `np.ndarray` over the buffer instead of `frombuffer` and `reshape` | 13 to 12 µs |

| Not built | Why |
|---|---|
| Frames on the Java client's own loop | It would remove the HTTP loop's third of the time, and still not reach Valkey. It needs a second port, or taking a connection from Armeria with its checks of origin, token and memory. |
| Reading the store nodes from Python | The only way to one round trip, but a second implementation of routing, pending rows and staleness |
| Warming up the gateway | A cold one took 1 to 4 ms for its first thousands of reads. The client's half of the path needs a route to read. |

## The example's model

`HistGradientBoostingRegressor` used 17 cores for 10 minutes on the loaded machine without finishing its second fit of 4,000 rows, presumably in OpenMP's spin waits.
The example uses a single-threaded random forest.

## Connections across a fork

An HTTP reply carries no request id, so processes that inherit one idle connection receive each other's vectors. The manual said to create clients in the worker,
but nothing enforced it. Against an echo server, four workers forked after one read got 380 wrong replies in 800 requests (one run). The pool now compares
the process id before each request and leaves inherited connections to the parent: 0 in 800. The gRPC channel still does not survive a fork, so the advice stays.

## Other sizes, before the last changes of the read path

Median milliseconds at other sizes, on 3 busy cores with an earlier commit, as the range over three rounds of `python python/benchmarks/read_latency.py --seconds 0.6`. Each read follows a `to_pandas`, and so finds the CPU's caches cold. HTTP is `/v1/vectors`
until the reply's last byte, without parsing its JSON.

| Features | Entities | `get_vectors` | `to_numpy` | `to_pandas` | HTTP |
|---|---|---|---|---|---|
| 8 | 1 | 0.6 to 0.9 | 0.03 to 0.05 | 0.37 to 0.7 | 0.5 to 0.7 |
| 8 | 50 | 1.0 to 1.4 | 0.05 to 0.08 | 0.7 to 1.1 | 0.9 to 1.4 |
| 8 | 500 | 2.1 to 3.2 | 0.08 to 0.14 | 0.9 to 1.4 | 2.8 to 4.0 |
| 80 | 1 | 0.9 to 1.3 | 0.05 to 0.08 | 1.6 to 2.2 | 0.6 to 0.8 |
| 80 | 50 | 1.0 to 2.0 | 0.05 to 0.13 | 1.6 to 2.9 | 1.9 to 2.4 |
| 80 | 500 | 4.0 to 4.9 | 0.22 to 0.28 | 3.2 to 3.9 | 8.5 to 9.8 |
| 800 | 1 | 1.4 to 2.0 | 0.09 to 0.13 | 11 to 14 | 1.1 to 1.4 |
| 800 | 50 | 3.7 to 4.5 | 0.27 | 15 to 16 | 7.7 to 9.0 |
| 800 | 500 | 18 to 25 | 1.0 to 1.8 | 19 to 24 | 57 to 73 |
