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
