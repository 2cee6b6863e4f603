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
