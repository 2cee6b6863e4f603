# Where the time of a dense read goes, on one machine

`dense.yaml` at full size on 32 AMD EPYC vCPUs of about 2.9 GHz: 26M rows, 6 stores with 2 CPUs each, 3 registry nodes on the same 12 CPUs, 32 clients on the other 20, and 100,000 written rows/s.
Each rate ran for 24 s with the mass rollout and the periodic changes. No answer was wrong.

The times of threads are from their `schedstat`, those of CPUs from `/proc/stat`, both sampled every 100 ms. Pauses are from the JVMs' safepoint logs, and the shares within a thread from async-profiler.

## Before (9f0a6ab1)

This is one run, and **the host was contended**. It took 9 to 10 of the 32 CPUs at 1,000,000 and 1,400,000 vectors/s, so those rates are left out.

| Offered vectors/s | 1,500,000 | 1,700,000 | 2,300,000 |
|---|---|---|---|
| Answered | All | All | 2,032,000 |
| The typical read (p50); the slowest 1% (p99), ms | 5.6; 102 | 8.6; 279 | 132; refused |
| Write p50; p99, ms | 36; 414 | 35; 659 | 120; 514 |
| Server CPUs: computing, in the kernel, idle, taken by the host | 73, 20, 5, 2% | 78, 14, 5, 2% | 85, 9, 1, 4% |
| Client CPUs, likewise | 58, 13, 17, 7% | 62, 9, 18, 7% | 77, 5, 8, 10% |
| Read loops: CPUs used; runnable but waiting | 8.0; 3.3 | 8.4; 3.1 | 9.1; 2.6 |
| Node loops | 1.7; 2.0 | 1.6; 1.6 | 1.4; 1.6 |
| Log threads, which are the only ones on disk | 0.6; 0.9 | 0.4; 0.5 | 0.4; 0.6 |
| The registry's loops | 0.17; 1.1 | 0.25; 1.5 | 0.16; 1.3 |
| The clients' loops | 15.0; 10.3 | 14.9; 10.3 | 14.6; 13.8 |
| Longest pause of a store; of the load process; of the registry, ms | 12; 4; 152 | 3; 5; 48 | 6; 12; 216 |
| Reads over 10 ms whose start was late by a third of their latency | 9% | 9% | 40% |

The profiler ran at 1,500,000/s.

### Beside the limit

| Per vector, µs | Measured at saturation | Limit | How the limit is counted |
|---|---|---|---|
| Find 8 rows | 1.1 | 0.65 | Two dependent misses per row, each on its own page, at the 40 ns that a loop of nothing but such loads takes |
| Copy them and compute 80 features | 1.2 | 0.3 | 430 instructions per row, at 4 per cycle |
| Route, projectors, table descriptions, pending keys | 1.1 | 0.25 | One missed line per row, at 30 ns |
| Send and receive | 0.7 | 0.4 | 6 µs of system calls shared by 30 requests, and three copies of 700 bytes |
| The rest | 0.4 | | |
| **A read loop** | **4.5** | **1.6** | |
| **The load process** | **7.2** | **2.5** | 1.0 to encode, receive and decode, 0.4 in the kernel, and 1.1 to draw keys and hash 80 expected values |

Writes, the registry and interrupts take 2.6 of the 12 server CPUs, so the servers' limit is 5.9M vectors/s, and that of the clients 7.6M. The stores saturate at 2.0M, a third of the limit.
The limit of one read's latency is a round trip of 22 µs, and that of a write 0.3 ms.

### Why the slowest were slowest

1. **The stores' CPUs were full.** From 1,500,000/s they are 95% busy, and nine of ten slow reads had started on time. A backlog of one second's shortfall takes several seconds to drain.
2. **Every hop of a write waited for a CPU.** The node loops and log threads had the read loops' priority, and waited as long as they ran.
3. **The registry got a sixth of the CPU time that it asked for**, because the stores' loops outrank it ninefold. That stretches its pauses and the mass rollout. Writes were slow for 3.5 s from each mass promotion.
4. The stores' and clients' collectors were no cause below saturation. Neither was an uneven load: the stores' read loops were within 5% of their mean.

## What was changed

| Change | Its own gain |
|---|---|
| [A cheaper read loop](read-loop-cost.md) | 11% of its work without sockets, and 7% more from compiler options |
| The commit path at nice -15, and the registry at -10 | Not measured apart from the first 11%; see below |
| The delegates fetch manifests 50 at a time. Each single request needed a commit, of which the registry allows 200 a second; its profile showed them, but I did not count them. | The registry took 1.3 to 1.4 CPUs in the first measured run before, and 0.4 to 0.5 after, in separate comparisons |
| The registry plans changes at nice 0 again | Not measured alone |
| A client counts the statuses of a row without nulls at once | Not measured alone; the count had been 5% of a loop with many deployments |

8c9d76b5 alternated with the first 11%, the priorities and the client's change. These runs had 150,000 customers, and one window of 10 s with the mass rollout per rate.
The vCPUs waited 208, 43 and 36 s for the host before, and 2 to 4 s after, which favours the change. The first old run is left out of the latencies, because reads failed at every rate.

| | Before | After |
|---|---|---|
| 1,200,000/s: read p99; write p50, ms | 122, 39; 101, 56 | 279, 52, 58; 26, 19, 18 |
| 1,500,000/s | 44, 33; 26, 23 | 30, 24, 92; 15, 14, 15 |
| 1,800,000/s | 315, 249; 27, 28 | 152, 66, 43; 15, 15, 15 |
| CPUs for which the node loops waited, at 1,500,000/s | 1.8 to 2.2 | 0.7 |
| Answered of 2,500,000/s, thousands | 2,154, 2,246, 2,385 | 2,427, 2,471, 2,375 |

## After (2e282585)

Full size again, three runs, alternating with release 0.3.0; [The earlier performance page](figures-of-0.4.0.md#reads-and-writes) has that comparison. Each rate ran for one window of 10 s with the mass rollout, so the latencies do not compare with the first table.
The parts of a read are from the benchmark's own report.

| Offered vectors/s | 1,000,000 | 1,400,000 | 1,700,000 |
|---|---|---|---|
| p50; p99, ms | 1.1 to 1.4; 26 to 229 | 1.6 to 2.4; 31 to 90 | 2.3 to 4.6; 69 to 85 |
| The typical read: late start, client's buffer, in sockets, in the store, ms | 0.2, 0.4, 0.5, 0.1 | 0.3, 0.5, 1.0, 0.2 | 0.6, 0.6, 2.4, 0.2 |
| The slowest 1%: late start | 2 to 59 | 2 to 9 | 5 to 245 |
| In the client's queue | 1 to 109 | 1 | 1 to 2 |
| Earlier attempts | 5 to 27 | 3 to 15 | 2 to 17 |
| Unread in a socket | 30 to 167 | 35 to 90 | 14 to 85 |
| In the store | At most 1 | At most 1 | At most 1 |
| Server CPUs: computing, in the kernel, idle, taken by the host (medians) | 58, 26, 14, 2% | 68, 21, 10, 1% | 74, 18, 7, 2% |
| Client CPUs, likewise | 49, 15, 21, 4% | 58, 13, 18, 2% | 64, 10, 16, 4% |
| Read loops: CPUs used; runnable but waiting | 6.8; 2.9 | 7.6; 2.8 | 8.1; 2.6 |
| Node loops | 1.8; 0.7 | 1.7; 0.7 | 1.7; 0.7 |
| Log threads | 0.3; 0.2 | 0.3; 0.2 | 0.3; 0.3 |

Overloaded, the cluster answers 2.3 to 2.4M vectors/s, 40% of the limit. A read loop then takes 3.8 to 3.9 µs per vector, against 4.1 to 4.3 in 0.3.0, and the load process's loops 7.0. Both sides are then over 90% busy.

**The window of the mass rollout is no better, and at 1,000,000/s it is worse than in 0.3.0.** It was already worse before these changes, in other runs. The new priorities [raised its p99, and were reverted](mass-rollout.md#thread-priorities). What the compiler options add is not known.

## What stands in the way

**The read loops lose their CPUs in a rollout.** In the worst 250 ms at 1,000,000/s they ran on 4.8 to 5.9 CPUs and waited for 5 to 6, so they were nearly always runnable. The node loops took 2.6, the registry 0.7 to 1.4, and the stores' JIT compilers 1.2 to 2.0,
although those have a ninth of a read loop's weight. Single stores' two read loops had as little as 0.5 CPU together.

The likely cause is that the kernel balances weights: it puts both read loops on one CPU, and the node loop with all background threads on the other, which then never looks idle. A small C program on two CPUs showed that.
It had two loops that needed 0.55 CPU each, a node loop with 0.28 and a task of 100 ms each second, and two background threads that never slept. Each variant ran three times for 3 s.

| Node loop's nice value; background threads | Longest delay of a read, ms | CPU time of the background threads |
|---|---|---|
| -10; nice 0 | 98, 304, 438 | 0.46 to 0.64 |
| -12; nice 0 | 160, 165, 439 | 0.46 to 0.64 |
| -15; nice 0 | 162, 303, 362 | 0.45 to 0.62 |
| -15; nice 10 or `SCHED_IDLE` | 288 to 327 | 0.53 to 0.60 |
| -10; nice 0; each read loop pinned to one CPU | 101 to 109 | 0.45 to 0.46 |
| -15; nice 0; pinned | 128 to 188 | 0.42 to 0.45 |

No priority prevents it, and pinning does. [An earlier test](cpu-sharing.md#pinning-slices-and-the-clients-delay) of pinned read loops had no rollouts. In order of expected value, none of them built:

1. Give each read loop its own share of the process's CPUs.
2. Take the decoding and encoding of image changes off the node loop. Single tasks there used 15 to 60 ms of CPU time in a mass promotion, and writes wait for them.
3. Lower the cost of the client with the most deployments. It has about 250, and saturated at 51,000 vectors/s on a busy machine, which is its share of 1,600,000. It alone has 3% of the reads.
   Its profile is cache misses at 25 sites, none over 7%. Prefetching all decoders of a reply gained nothing measurable, and the stores' new compiler options gained 2%, within the noise.
4. Four times Valkey needs a read loop of 2.8 µs. One index per keyspace would halve the misses on slots, and one table directory per node instead of per shard would remove most of those on table descriptions.

Write p50 is 13 to 21 ms, because stores with two CPUs keep rounds of 8 ms. A p99 of 15 ms needs shorter rounds as well as the second item.
