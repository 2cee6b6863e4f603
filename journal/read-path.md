# Tuning the read path

All runs use the dense workload with 300,000 customers for 20 s, on 32 AMD EPYC vCPUs, unless stated. **Each variant ran once or twice,
not three times alternately**, and some runs lost up to 97 s of vCPU time to the host. Only large differences mean anything.
`80c10e2` has the switches and the script of the experiments, and `dcad159` reverts it.

## Profile

async-profiler on a busy machine, as shares of a thread's samples:

| Thread | Where the time went |
|---|---|
| Read loop, 250,000 vectors/s | 44% kernel; 22% at 600,000, because more frames share a write |
| Read loop, 4 clients | 32% following heap references from the shard to the slot array; 11% in the prefetched slot and row misses |
| Read loop, sparse | 59% kernel, with 15% in the wake-up of the receiver |
| Protocol loop | 30% applying entries, 21% kernel, 12% building entries |
| Client loop, 600,000 vectors/s | 31% decoding and checking, 21% generating and issuing, 23% kernel |

The first profile blamed `PendingKeys.findSlot` and a metrics counter for 20 to 30%. That was wrong: with `-XX:+DebugNonSafepoints` both
disappeared, and the samples moved to the loads before them.

At 1,400,000 vectors/s, six read loops were saturated at 4.3 µs per vector, and the 16 client loops used 14.8 CPUs. A ranking run spent
0.68 µs per candidate in the read loops. The [roofline](roofline.md) is 2.4 and 0.4 µs, so both are at 1.7 to 1.8 times it before
writes. Three times Valkey would also need a load generator with more than these 20 CPUs.

## Changes

**Two read loops on two processors** (`00b93da`). The only loop of a node was busy all the time from 600,000 vectors/s. The same build:

| Vectors/s | One loop: p50, worst-window p99 | Two loops | Write p99, one and two loops |
|---|---|---|---|
| 600,000, first run | 1.71, 16.7 ms | 0.41, 8.3 ms | 172, 222 ms |
| 600,000, second run | 1.20, 6.9 ms | 0.39, 5.2 ms | 81, 120 ms |
| 800,000 | 1.90, 12.2 ms | 0.46, 5.8 ms | 89, 143 ms |

It costs 3 more CPUs, and write latency. The runs with one loop lost 97 s to the host and the others 16 s, but the medians with one loop
were as high in every other run.

Alternated three times on the full data set at 250,000 vectors/s for 60 s, on an idle machine, the second loop gains nothing: worst-window p99 was
5.1, 4.5 and 3.1 ms with one loop and 5.1, 3.6 and 6.1 ms with two. Write p99 rose from 70 to 81 ms to 117 to 132 ms, and server CPU per vector from 38 µs
to 39 to 42 µs. It is kept for the higher rates; `--threads 1` restores one loop.

**Opening readers without stalling the loop** (`ab391e6`). The window of the mass promotion failed at 600,000 vectors/s. A client hashed
8 definitions per new reader on its loop, for up to 1,024 readers in one task. The opening thread now does that, and routes are resolved
32 at a time. That window's p99 went from 23.3, 20.7 and 24.7 ms to 14.8 and 6.9 ms. Those runs also had `6f31043` and 5 s more warm-up,
and the 6.9 ms is the second promotion of its process, so the gain is not isolated.

**Reading pending keys from the primary** (`b1ea98c`). 2.5% of requests waited on the protocol loops of two nodes. The guess was that they
set p99, and for dense reads it was wrong:

| Worst-window p99 | Waiting at the reader | Asking the primary |
|---|---|---|
| Dense, 600,000 | 24.7 ms | 20.7 ms |
| Dense, 1,000,000 | 23.5 ms | 21.9 ms |
| Ranking, 3,000,000 | 43.0 ms | 15.0 ms |
| Ranking, 4,000,000 | 151 ms | 65 ms |

It was kept for ranking, where one pending row delays a call of about 200 rows. The first version gave stale answers in 3 of 100
simulator seeds: a read that had waited for one shard's backfill then omitted the pending check of all shards (fixed in `1fe0b82`).

**Overlapping the heap misses of a request** (`4509e91`). The tables of a request are resolved in stages, and a table of one segment
skips its directory. The directory's 10% left the profile, and `findTable` went from 13% to 8%, in runs with different rates and clients.
Its effect on throughput was not measured.

**ZGC limits** (`6f31043`). Servers have a soft heap limit, and the load generator collects earlier, after allocation stalls of 220 ms.
Neither was measured alone. The soft limit first kept nodes with an overriding, smaller `-Xmx` from starting.

## Trade-offs

One read loop, 500,000 vectors/s, no mass promotion, on a busy machine (load average 30 to 42, this run included):

| Variant | p50 | p99 of the two windows | Messages per vector | Server, client CPU per vector | Write p99 |
|---|---|---|---|---|---|
| epoll, ZGC, 3 caches per small shard | 0.91 ms | 13.8, 7.3 ms | 1.26 | 19.5, 19.3 µs | 61 ms |
| io_uring, with Netty's defaults | 1.20 ms | 15.2, 23.7 ms | 1.04 | 19.2, 23.5 µs | 58 ms |
| No caches | 1.32 ms | 9.5, 146 ms | 1.88 | 18.5, 21.8 µs | 42 ms |
| No caches, each key read from two nodes | 5.22 ms | 49.5, 27.3 ms | 3.78 | 18.5, 25.8 µs | 83 ms |
| G1 on the servers, 5 ms pause goal, pre-touched huge pages | 0.68 ms | 5.0, 3.3 ms | 1.23 | 19.7, 23.2 µs | 55 ms |

- **io_uring** showed no gain, so epoll stays.
- **Caches** cost the protocol loops 0.7 CPUs (2.4 against 1.7) and raise write latency, but cut the messages by a third or more.
- **Majority reads** double the messages. The variant neither compares nor repairs the copies, so it is a lower bound. [witnessed-commit.md](witnessed-commit.md) has its runs under failure.
- **G1** with its default pause goal paused for up to 177 ms at a load average of 70. With the 5 ms goal it had the best run above. One
  noisy run did not justify replacing ZGC, but it is the first thing to repeat.
- **Low compiler priority with a pre-touched heap**, on an idle machine: worst-window p99 of 20.7, 21.9 and 99 ms against 23.3, 36.9 and
  172 ms at 600,000, 1,000,000 and 1,400,000 vectors/s. The host took twice as much time from the slower run, so it was not adopted.

## Misses

**Sparse.** Worst-window p99 was 29 to 58 ms at 150,000 to 250,000 vectors/s with up to 1.4 messages per vector, but 19.5 ms in a window at 350,000
with 1.01. The likely cause is hedging that feeds itself. A quiet client has one read in flight, so any reply later than 2 ms makes it
suspect the node, send a probe and hedge; 600 clients do that together. A second read loop halved the worst p99 at 150,000 and
changed nothing at 250,000. A minimum hedge delay of 5 ms cut messages from 1.13 to 1.04, but at a load average of 55 to 65 its latency
could not be judged, so it was not kept.

**Write p99.** Not profiled by itself. It is lowest (40 ms) when the read loops leave CPUs idle, and highest with two of them, which
points to the protocol loops waiting for a CPU. Six nodes also share one disk with their checkpoints. No change was attempted. At
500,000 rows/s with two generations the protocol loops used 5.1 of their 6 CPUs, about 10 µs per row against a roofline of 6.4.

**Ranking** fails from 3,000,000 candidates/s with CPU left on both sides. The pending-key change and the generator's earlier collections
each preceded a lower p99 at 4,000,000, which is still 65 ms. The cause is not known.
