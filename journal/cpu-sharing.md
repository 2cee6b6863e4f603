# Sharing CPUs between threads and processes

Dense reads had about the same p99 at every rate: 9 to 16 ms from 600,000 to 1,100,000 vectors/s, without rollouts, while the stores used 5.8 to 6.6 of
8 CPUs. The read loops ran on 5.1 CPUs and waited for one for 1.6. So waits for a CPU set the capacity, not the work per vector.

The runs are at *two-thirds scale*: 4 stores on 8 CPUs, 22 clients on 16, 200,000 customers and 66,667 rows/s, while builds used the other 8 vCPUs.

## Method

The host took between 0 and 4 CPUs, and changed within minutes. Two separate runs therefore say little, which had misled me before: I had
[rejected](read-batching.md#deoptimization) both pinning and a higher priority for the read loops. Here a script changed the variant of one running cluster
after every window, in a random order, for 7 rounds. The tables give the median and range of those windows.

## Pinning, slices and the client's delay

1,100,000 vectors/s, no rollouts, windows of 1 s. The host took 1.4 CPUs.

| Variant | p50, ms | p99, ms | Store CPUs |
|---|---|---|---|
| All server threads on all 8 CPUs | 0.99 | 7.2 (4 to 8) | 6.31 |
| **Each store on its own 2 CPUs** | 0.63 | **3.4** (3 to 6) | 6.04 |
| The same, and each read loop on one of them | 0.70 | 3.7 (2 to 6) | 6.08 |
| Only the read loops pinned | 0.72 | 4.5 (3 to 28) | 6.31 |
| Time slices of 0.3 ms for the read loops | 1.00 | 5.0 (3 to 8) | 6.22 |
| Read loops at nice -10 | 1.10 | 5.0 (4 to 6) | 6.40 |
| **The client buffers for at most 1 ms** instead of 2 | 0.86 | 5.2 (4 to 9) | 6.36 |
| At most 0.5 ms | 0.85 | 5.1 (3 to 12) | 6.46 |

With 400 clients at 260,000 vectors/s, pinning the stores took p99 from 8.8 (5 to 16) to 6.3 ms (4 to 10). Short slices, nice -10 and `SCHED_BATCH`
added nothing to it (6.1, 5.7 and 5.9 ms).

**Pinning is a change to the benchmark, not to the product**: a production node has its machine to itself. The peer must get the same, so I checked that it does
not hurt Valkey, with 9 processes on 9 CPUs and 11 rounds:

| Valkey | Unpinned p99, ms | One CPU each |
|---|---|---|
| 24 clients, 450,000 vectors/s | 5.8 (2 to 103) | 6.3 (2 to 17) |
| 450 clients, 150,000 vectors/s | 8.1 (6 to 14) | 5.7 (4 to 7) |

## Rollouts

Samples of every thread's run and wait times, 40 ms apart, showed what a definition change does. For 100 to 200 ms the registry, the CEL and JIT
compilers, the page-fault thread and the collector took 2 to 3 CPUs, and the read loops fell from 4.4 to about 3.

1,200,000 vectors/s, pinned stores, one definition change in each window of 2 s:

| Variant | p99, ms |
|---|---|
| Default priorities for the read loops | 18.9 (3 to 108) |
| Compilers, collector and checkpoints at nice 10 | 6.9 (3 to 28) |
| The same, and read loops at -5 | 6.2 (3 to 44) |
| **Read loops at -10** | **5.5** (3 to 8) |
| Slices of 0.3 ms | 20.4 (4 to 181) |

The read loops, the protocol loop and the log thread now have the same priority. The rule that lowered a busy protocol loop's is gone, since it can no longer starve reads.

Each local node used to have its own session. Linux schedules a session as one group, so one busy registry thread weighed as much as a whole store: two
spinning threads at nice 0 and 19 shared a CPU equally. The nodes of a temporary cluster now share a session. That was not timed by itself.

## The client's JVM

With the servers no longer the limit, each option ran once for 6 s per rate, with 100,000 customers and no time taken by the host:

| Load process | CPU per vector at 1,700,000 vectors/s, µs | p99 there and at 1,900,000, ms |
|---|---|---|
| **ZGC, all branches compiled** | 6.6 | 3.7, 33 |
| Parallel GC, huge pages, compact headers | 6.6 | 3.7, 20 |
| ZGC, compact headers | 6.9 | 5.1, 182 |
| ZGC with uncommon traps | 6.3 | 3.2, 7.8 |

Compiling all branches costs about 5% in the client, and in one pair of runs 7% in the servers. I had recorded it as free, because below saturation a loop spends any
time that it saves on smaller batches. It stays: one deoptimization storm fails a whole run.

## A loop per client

At full scale the load process used 16 of its 20 CPUs when it failed: 14 of its 18 loops had two clients each. Three alternating runs on an otherwise
idle machine, with the full data set and 20 s per rate. Worst-window p99 in ms:

| Vectors/s | 18 loops (`9b81178`) | **32 loops** |
|---|---|---|
| 900,000 | 4.1, 3.5, 3.2 | 3.1, 3.5, 3.7 |
| 1,700,000 | 11.2, 7.1, 10.5 | 6.0, 10.7, 6.9 |
| 2,000,000 | 65, 35, 38 | 14.5, 15.3, 17.6 |
| 2,300,000 | 474, 444, 140 | 22, 63, 36 |

The vCPUs waited 48, 32 and 56 s for the host with 18 loops, and 4, 30 and 7 s with 32, which favours the latter. This too changes only the benchmark.

## Tried without a gain

All by switching one cluster between windows.

| Change | Load | p99 without and with it, ms | Remark |
|---|---|---|---|
| A busy client always waits 0.5 ms before it sends | Dense, 1,200,000 vectors/s, 10 rounds | 4.7, 4.1 | It saves 5 to 10% of the stores' CPU, but would limit a caller with 16 reads outstanding to about 25,000 a second. |
| The same with 1 ms | The same | 4.7, 6.1 | |
| Peer frames are written one loop pass earlier | `hot-key.yaml`, 600,000 vectors/s, 9 rounds | 6.6, 7.1 | |
| A client sends 1/32 or 1/256 of its keys to their primary when they are pending, instead of 1/8 | The same | 6.6, 8.8 and 8.2 | |
| Deferred reads and their replies change loops in batches | The same, 14 rounds | 5.0, 5.8 | I had blamed one wake-up per reply. |
| A backfill's share grows quadratically, with a smaller burst; and the same from half the share | Dense, 630,000 customers, 1,400,000 vectors/s, a customer backfill in each window of 6 s | 2.7, 2.5 and 2.8 | Backfills took up to twice as long. |
| Shorter slices, `SCHED_BATCH` or nice -10 for the clients' loops; shorter slices for the read loops | Dense, 1,300,000 vectors/s, a definition change each second, 9 rounds | 5.3 and 6.1, 3.7 to 8.3 | Within the noise |

## Together

The [cheaper lookups](read-batching.md#later-fewer-cache-lines-per-lookup), one shard per node, pinning, the priorities and the 1 ms delay, in three alternating runs on an otherwise
idle machine with the full data set. Worst-window p99 in ms, 20 s per rate:

| Vectors/s | `fe7cf5d` | `4cf3802` |
|---|---|---|
| 900,000 | 14.7, 13.7, 13.4 | 4.2, 3.6, 11.3 |
| 1,300,000 | 12.9, 23.2, 9.4 | 5.5, 5.9, 11.5 |
| 1,700,000 | 71, 64, 32 | 10.1, 9.1, 371 |
| 2,000,000 | 136, 49, 70 | 105, 44, 79 |
| Wait of the vCPUs for the host, s | 35, 34, 16 | 56, 24, 414 |

The host spoiled the last run. At 2,000,000 both were limited by the load process, which led to the loop per client.

## What limits each workload now

| Workload | Limit | Profile |
|---|---|---|
| Dense | The load process, at 7.6 to 8.5 µs per vector on 20 CPUs | Flat; checking is 28%. At 1,700,000 vectors/s and two-thirds scale the read loops took 2.9 µs per vector, and whole servers 3.8 µs, against a roofline of 2.4. |
| Sparse | One socket read and write per vector, and waits for a CPU | 64% of the read loops is in the kernel, and 46% in `send` alone. In one run with windows of 2 s, p99 was 1.8 to 4 ms without a rollout and 4 to 10 ms with one. |
| Ranking | The load process, at 1.9 to 2.5 µs per candidate; the servers use half of their CPUs | Checking is 50%, and decoding 8%. |
| A hot key that is written continuously | Up to half of the reads need a second message, to the key's primary | With the primary paused, the second of the stall itself had p99 3.2 ms, and later seconds 4 to 48 ms. I did not find why. |

Faults on `hot-key.yaml` at other rates, all without a failed read: at 600,000 vectors/s, a kill, a pause and a cut-off gave p99 of 19, 102 and 89 ms. While the host was busy, a
search found only 273,000 vectors/s, and at 60% of that two kills gave 7.3 and 9.1 ms, two pauses 11.7 and 11.0 ms, and a cut-off 8.2 ms.

With TLS at two-thirds scale on a busy host, 600,000, 900,000, 1,200,000 and 1,500,000 vectors/s had p99 of 9.3, 10.4, 8.2 and 148 ms, for 10 s each.
