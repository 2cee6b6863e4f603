# CPU cost of a read in the client

## Problem

The aim was about 2 µs of client CPU for a vector of 80 features from 8 views and 4 keys.

## Design

- A reply is copied once and stays encoded. Accessors decode from that copy; `copyTo` walks one int array per view.
- Attempts are found by request id in an array. One timer per client serves all hedges and deadlines.
- A call issued on the client's loop is sent inline. Frames of one loop pass share a socket write.

## Measurement

A throwaway driver: one client on one loop, 512 calls in flight, 200 manifests, every value copied to a float array, and six
stand-in nodes that return canned rows over loopback. CPU is the loop thread's, kernel time included, with ZGC. The machine was
a shared 32-vCPU AMD EPYC VM at a load average of 14 to 27, and the same code varied by 2x with that load.

| | CPU per vector |
|---|---|
| Best 2 s interval | 2.6 µs (2.05 in user mode), 382,000 vectors/s on one thread |
| Usual after warm-up | 3.2 to 3.6 µs |
| Worst run | 5.2 µs |

A vector took 1.68 messages and allocated 1.5 KB. `perf` gave 21% to issuing the call, 19% to `copyTo`, 22% to handling
and checking replies, 5% to staleness and 18% to the kernel. The aim is not met on this machine, and no single part dominates.

## Tried, and not kept

| Change | Before | After |
|---|---|---|
| Gather small frames in a heap buffer, and copy them to native memory once | 3.38, 4.33, 5.24 µs | 3.44, 4.06, 4.95 µs |
| G1 with transparent huge pages instead of ZGC | the same three runs | 4.59, 4.52, 5.51 µs |
| Decode with one loop per type and patch nulls afterwards (decoding alone, ns per vector) | 587, 544, 541, 739, 732 | 584, 594, 759, 756, 757 |

The first came from a wrong guess: Flight Recorder attributed 20% of samples to `Unsafe.copyMemory` in `send`, but `perf` showed
0.5% there and 1.3% in all stub routines. Its difference is within the noise, so the simpler code stayed.

Not tried: pooling the call objects, and decoding into the caller's array straight from the socket buffer. The second would write
values before the lease and route of the whole vector are known to be valid.

## Other traffic

Shares of the reading loop in async-profiler samples, from one run each of `small.yaml` on 3 busy CPUs. The rest is the benchmark's generator and checker.

| Traffic | Largest parts |
|---|---|
| 40 clients at 75 vectors/s each | System calls 51%: the send 30%, of which half is the loopback delivery, and waiting in `epoll` 19%. No method of the client has over about 2% by itself. |
| Ranking, 100 vectors per call | Typed getters and statuses 25%, `copyTo` 10%, starting the call 8%, checking the reply 4% |
| The same with composite keys | Starting the call 24%, of which encoding keys is 18% |
| 40,000 vectors/s with TLS and string keys | TLS about 12%, starting the call 14%, the send 7%, `copyTo` 7%, checking the reply 7% |

A quiet client's floor is one send, one receive and two wake-ups per read: one for the call and one for the reply. It had a third, for a hedge timer
that found nothing to do. A ranking call encoded its shared keys for every vector unless they were single integers.

Three alternated runs of a throwaway driver with one client, on a machine at a load average of 60:

| Change | Measure | Before | After |
|---|---|---|---|
| The timer is cancelled when no read is in flight | Wake-ups of the loop per blocking read, at 100 reads/s | 2.91, 3.02, 3.01 | 2.05, 2.04, 2.05 |
| | Loop CPU per read, µs | 618, 575, 549 | 592, 449, 519 |
| A key equal to the previous vector's is not encoded | µs to start a call of 100 vectors with composite keys | 91, 130, 92 | 47, 41, 40 |

Not tried: sending from the caller's thread, which would save the first wake-up, and resolving a feature's row once per vector instead of in each getter.
Mixed batch sizes and bursts were not profiled.

## Later attempts

The client with the 256 quietest deployments of `dense.yaml` took 10 µs per vector on a busy Intel Xeon VM, about a third more user time than a client of one deployment. Its loop's shares were:
the benchmark's checker and its getters 27%, `copyTo` 12%, starting the call 11%, taking the rows out of the reply 6%, statistics 5%, clocks 5% and the kernel 5%.

The variants ran at the same time, with their loops on one CPU, against one store. None is kept.

| Change | CPU time of the loop, against the old code |
|---|---|
| `NumberDecoder` selects types and applies null bits with masks, from one array (2128b14b, reverted) | 0.99; the same for ranking calls |
| One int per feature for its decoder and column, instead of a reference and an int | 1.00 |
| The parallel collector with huge pages instead of ZGC | 0.95, on two CPUs |
| The stores' compiler options; ordinary ones, whose traps stall a run | 0.97; 0.93, for a client of few deployments |
| Compact object headers, and huge pages for compiled code | 0.98, likewise |

I landed the decoder because its share of the profile fell from 12.9 to 10.6%. A benchmark of decoding alone then showed that branches win when the predictor can learn the layouts, which is the usual case of a model server:

| Manifests of the client | ns per vector with branches | With masks |
|---|---|---|
| 256 | 1,450 to 1,690 | 1,260 to 1,500 |
| 10 | 790 to 930 | 760 to 910 |
| 1 | 370 to 590 | 490 to 680 |
