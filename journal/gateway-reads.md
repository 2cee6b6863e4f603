# The cost of an HTTP read

A read of one vector (80 features, 8 views, 4 keys) took 200 to 300 µs of gateway CPU, while the store node needed under 20 µs. The target is 50 times
Feast's server per core. Feast serves about 90 vectors/s, which leaves about 220 µs for gateway and store together.

All figures are CPU time from `/proc`, under `tools/feast/read_load.py` (closed loop, 32 connections, every value checked, none wrong). The machine's load
average was 30 to 70 on 32 cores, and identical runs differed by up to a factor of two.

## Profile

The first guess was the thread switches. On a gateway pinned to one processor that was wrong: JFR put 59% of the Java samples of a Feast read in encoding
the reply (14% in `Instant.toString`, 9% in formatting doubles), 7% in parsing and 24% in the event loops. But the two gateways differ:
`/v1/vectors` took about 90 µs on one processor with the serial collector, and about 200 µs with 4 processors and ZGC, as `cluster up` sizes it.
There, wake-ups of other threads do matter, and JFR's Java samples do not show them.

## Changes

1. **Fragments.** `JsonOutput` copies pre-encoded names and statuses, formats each row's time once, and formats numbers with Jackson's `NumberOutput` directly into the buffer.
2. **No virtual thread for a small read.** A body of up to 16 KiB whose reader is cached is parsed and encoded on its event loop. The lease is checked again
   before encoding, as the blocking client does. A cache miss, an ended lease or more than 2,000 values (a list counts as 100) take a virtual thread.

Gateway µs per request with 4 processors and ZGC, three alternating runs of 3 s:

| Version | Feast's protocol | `/v1/vectors` |
|---|---|---|
| Jackson's generator, virtual threads | 311, 279, 293 | 222, 208, 203 |
| With 1 | 276, 241, 229 | 199, 192, 191 |
| With 1 and 2 | 198, 186, 169 | 141, 147, 142 |

On one processor, change 1 took a Feast read from 218 to 89 µs in a single pair of runs, and `/v1/vectors` from 108, 89, 92 to 163, 80, 63. A prototype of change 2
gained nothing there (155, 78, 78). It was kept for the gateway with several processors, which is the default. Change 2 was not measured without change 1.

Reads over gRPC take the same path; [python-reads.md](python-reads.md) has their figures.

## What remains

After change 1, encoding is 29% of the Java samples, a third of that in doubles; parsing is 10%, and Armeria's and the client's event loops 41%. A bare request and reply on
loopback costs about 12 µs, so the gateway is still several times above its floor. Callers that need more should batch, or use the Java client.

## A client on each loop, and reads without Armeria

With eight Python callers, a packed read cost the gateway 170 to 180 µs on a busy machine. 74% of the samples were on Armeria's loops and 20% on the client's, and 30% of all were wake-ups in the kernel.

| Change, each with those above it | µs per read, beside the old code's | Method |
|---|---|---|
| Each HTTP loop has its own client, which shares the main client's required epoch | 148 to 160; 170 to 183 | `gateway_cpu.py`, one pair on a busy machine |
| `RepeatedReadHandler` answers a read whose URL and headers Armeria has accepted on that connection | 109 to 146; 167 to 174 | The same |
| Packed reads of up to 40,000 values stay on the loop, and `ColumnCopier` finds a view's rows once | For 100 vectors, 450; 740. For 1,000, **4,000 to 4,400; 3,300 to 3,600** | The same |

A separate Netty server for reads would have needed its own port, routing, origin check and TLS. Reusing the accepted request keeps those in one place; only the token is checked again.
The loops' clients do not count as processes, so the main client opens each route too. An independent review found that a request which arrived with the end of a TLS 1.3 handshake missed the handler, so that pipelined replies could be reordered. That is fixed.

441b45b9 and 00d4a60b then ran alternately on 32 otherwise idle cores. The host was contended in the last pair.

| Figure | Before | After | Target |
|---|---|---|---|
| Gateway µs per single read, on one saturated core | 117, 148, 109 | 86, 66, 79 | 25 |
| The same on eight cores, with 16 callers | 174, 180, 166 | 120, 112, 166 | |
| Python's p50 over that of redis-py with hiredis, 1 vector | 2.0, 2.2, 2.6 | 1.8, 1.6, 1.3 | 1.25 |
| 100 vectors | 0.93, 0.89, 0.73 | 0.75, 0.71, 0.85 | 0.5 |
| 1,000 vectors | 0.60, 0.60, 0.60 | **0.84, 0.60, 1.11** | 0.33 |
| `to_numpy` of 500 vectors with two embeddings, ms | 52, 52, 55 | 0.46, 0.57, 0.57 | 1 |

Only the last target is met, by returning views of one array instead of lists. Calls of 1,000 vectors got slower in most runs, and the cause is not established. They go through Armeria, whose code the single reads no longer warm up; in one profile the compiler had 16% of the samples, and copying 19% against 21% before.

Python's own work is 22 µs per single read, so a faster encoder would gain little. The rest is four wake-ups against Valkey's two. In the gateway, sending and waiting now take about half of the samples, and packing 4%. TLS was not measured.

## Large reads, and the limit of small ones

**Profile of a single read**, on one saturated core of a loaded machine, without the compiler: sending the reply 15%, sending to the store 12%, waiting and receiving 9%, the HTTP codec 8%, packing 7%, and starting the
Java read 4%. The surprise was 12% for Caffeine, which woke a pool thread to record the accesses of the reader caches. With eight loops, the kernel had 53%.

**Roofline.** A closed-loop caller costs two sends, two receives and up to two waits, and in a virtual machine each send that wakes a thread is an interrupt between processors. At 36% of 60 µs, these alone take 22 µs,
so the target of 25 µs needs requests that share their wake-ups. With 32 connections from one process that never sleeps, the loaded machine took 14 to 18 µs in the kernel and 29 to 35 µs outside it, at best.

**Profile of 1,000 vectors**, 8.7 ms on the loaded machine: Python 1.5 ms, the store 2 ms, and the gateway 6 ms of CPU, part of it overlapping. The body of 32 KB was above the limit of `RepeatedReadHandler`, and Armeria,
still in the first tier of the compiler, took about a third of the gateway's time. Copying took 13 ns per value. The reply's 600 KB and 8,000 lookups of 165 ns would allow about 2 ms.

| Change | Own gain |
|---|---|
| The caches run their maintenance inline | Single reads: the first two rows of the next table |
| `RepeatedReadHandler` takes bodies of up to 1 MiB, counts them against the transfer limit, and closes a connection whose body stalls | About 1.5 ms of gateway CPU for 1,000 vectors, from two profiles |
| `ColumnCopier` copies the rows without nulls in loops without branches | About 1.1 to 0.7 ms, from the same profiles |
| The stores' compiler options instead of `PerMethodTrapLimit=0` | Not kept. After 80 s on one loaded core, a read took 74 µs against 44 µs; neither had finished compiling. |
| The JVM's default trap limits | Not kept. One run gave 126 to 139 µs against 177 to 198 µs, but a first rollout would discard compiled code; see [read-batching.md](read-batching.md#deoptimization). |

ac6c20c7 and the three kept changes ran alternately on a quiet machine with 32 cores, with the three kinds of measurement side by side on separate CPUs. The gateway's figure is the mean of the last three rounds of 3 s, with 16 callers and one core.

| Figure | Before | After | Target |
|---|---|---|---|
| Gateway µs per single read | 63, 64, 73 | 61, 57, 64 | 25 |
| With TLS and a token | 90, 85, 101 | 82, 80, 91 | 40 |
| Python's p50, ms, 1 vector | 0.38, 0.37, 0.37 | 0.36, 0.35, 0.38 | |
| 100 vectors | 0.81, 0.81, 0.89 | 0.76, 0.68, 0.79 | |
| 1,000 vectors | 6.3, 6.2, 6.7 | 4.6, 4.5, 5.0 | |
| The same over redis-py with hiredis, 1 vector | 1.75, 1.70, 1.62 | 1.65, 1.78, 1.64 | 1.25 |
| 100 vectors | 0.63, 0.62, 0.60 | 0.60, 0.54, 0.54 | 0.5 |
| 1,000 vectors | 0.50, 0.71, 0.54 | 0.42, 0.52, 0.48 | 0.33 |
| `to_numpy` of 500 vectors with two embeddings, ms; its code did not change | 0.48, 0.42, 0.71 | 0.57, 0.63, 0.75 | 1 |

The gain for single reads is no larger than the range of the old runs, although every pair shows it. For one vector, Python's own 0.18 ms are already 0.85 times the peer's whole read, and the second round trip remains.
For 1,000, the store, the gateway and Python work one after the other. A streamed reply would overlap them, but needs another wire format.

## Against Feast

`docs/feast.md` has the figures per CPU second. Feast ran with what its documentation advises and 0.59 offers: 2 x cores + 1 workers, a long registry TTL with the
threaded cache, keep-alive and no access log, with hiredis and uvloop. A feature service was expected to be its faster request, but was slower for single
vectors, so the ratio uses the feature list. Vectors per second of wall time in the same runs:

| Request with `features` | Feast | Genlock |
|---|---|---|
| 1 vector | 73, 90, 81 | 5,346, 8,026, 7,745 |
| 100 vectors | 436, 472, 162 | 28,988, 51,471, 24,690 |

Other work took half or more of the processor during the last pair. Both systems were warmed up without pinning. Feast's Go and Java servers were not measured.

## Choices in the protocol

Errors keep Genlock's body instead of Feast's doubly encoded one. Feast's client then raises `RuntimeError` with the message, and callers get one format on all routes.
`/write-to-online-store` checks the view's name against the bound source, because a Feast client sends all its views to one URL, and two of them may have equal columns.
