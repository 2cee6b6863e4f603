# What limits dense capacity

Capacity had fallen from 1.67M vectors/s in 0.1.0 to about 0.9M in 0.3.0. All runs are of `dense.yaml` on 32 AMD EPYC vCPUs, without the mass rollout unless stated.
*Wait* is the time for which the vCPUs waited for the host. No answer was wrong.

## What was lost

046ec18 (0.1.0) and e7e1fee9 alternated, twice each, with 300,000 customers and eight windows of 2 s per rate.

| | 046ec18 | e7e1fee9 |
|---|---|---|
| Wait, s | 82; 12 | 22; 1 |
| 1,200,000/s: p99 of the median window, ms | 5.9; 2.8 | 9.7; 5.6 |
| 1,700,000/s | 8.5; 4.8 | 27; 38 |
| 2,100,000/s | 55; 12 | 107; 51 |
| Messages per vector at 1,700,000/s | 1.16; 1.01 | 1.24; 1.12 |
| Read loops' CPU per vector at 2,100,000/s, µs | 3.6; 3.6 | 4.3; 4.4 |
| Protocol and log threads, CPUs | 2.4; 2.4 | 1.8; 1.9 |
| Load process per vector, µs | 7.9; 8.0 | 8.4; 8.4 |

So it was the code, and not the host. Both saturate a little above 2.1M, and the rate that meets 10 ms fell much more than the CPU rose:

1. [Computing features on read](read-time-evaluation.md) costs the read loops 0.75 µs per vector, which takes the servers from 85% to 92% busy at 1.7M.
2. At that utilization the hedges fed themselves. They did so in 0.1.0 too, but only on a contended host.
3. The workload's mass rollback began to revoke, and [its window](rollout-cost.md) failed first.

## Roofline

Four times Valkey is 2.56M vectors/s. The 12 server CPUs spend 2.3 on writes, the registry and interrupts, which leaves 3.8 µs per vector with no slack, or about 3 µs with the slack that a p99 of 10 ms has needed.

| Per vector, µs | In a saturated read loop | Alone on a CPU (`ProjectionBenchmark`) |
|---|---|---|
| Find 8 rows: about 28 cache lines, overlapped | 1.2 | 0.6 |
| Copy them, and compute the features | 0.9 | 0.7 |
| Route, projectors, table descriptions, pending keys | 1.1 | |
| System calls and Netty | 0.8 | |
| The rest | 0.3 | |
| Total | **4.3** | |

The first column applies the shares of a profile on a busy machine to the measured total. No part is over 30%, and the same code takes 1.7 times as long among other busy vCPUs as alone.
The load process needs 7.3 to 8.4 µs per vector of its 20 CPUs, so it ends at 2.4 to 2.7M too. Decoding and checking are 41% of it, generating 16%, and the client's own work and system calls the rest.

## Hedges

Counters in the client split the reads that took over 7 ms by cause. One cluster switched variants between runs of 5 s at 1,500,000 vectors/s, with 200,000 customers and a definition change in each run. The pairs are two rounds.

| Variant | Hedges per 1,000 reads | Reads over 7 ms, per 1,000 | Messages per vector | Server, client CPU per vector, µs |
|---|---|---|---|---|
| As it was | 74; 37 | 383; 141 | 1.18; 1.11 | 7.5, 10.7; 7.4, 10.7 |
| A fixed hedge delay of 30 ms | 1; 1 | 90; 53 | 1.03; 1.01 | 7.5, 10.3; 7.3, 10.4 |
| Also, a busy client always buffers for 1 ms | 0; 0 | 44; 35 | 1.01; 1.01 | 7.2, 10.3; 7.1, 10.3 |
| Also, the generator wakes at most every 250 µs | 2; 0 | 67; 17 | 1.01; 1.01 | 7.2, 9.4; 7.0, 9.3 |

I had expected pending keys to explain the extra messages; they were 5 to 15 reads in 1,000. The hedge delay fell by 1/256 with each reply, so at 47,000 replies a second it halved in 4 ms, and was
back at its minimum before the next late batch. Each such batch made a node suspect, repeated suspicion doubled its back-off, and its reads moved to two nodes that were as busy.
The estimate now takes one step per 10 ms. A quiet client behaves as before.

The generator's timer was not kept: it changes the arrival times, and the servers are the limit.
Buffering for a whole millisecond was not kept either. It saves 2 to 4% of the servers' CPU, but gave no better tail once the delay was fixed (below), and slows a caller with few reads outstanding.

## Each change by itself

The same method on the changed code, in three rounds on each of two clusters. The first had a load process with 5 GiB of heap and a wait of 86 s. The second had 12 GiB and a wait of 148 s, and my script ended it before its last run.
The figures are reads over 7 ms per 1,000.

| Variant | First cluster | Second cluster |
|---|---|---|
| Old hedge delay, safepoint thread at nice 0 | 174, 115, 128 | 184, 287, 79 |
| New hedge delay | 191, 94, 43 | 161, 125, 97 |
| **Also the safepoint thread at nice -10** | 64, 23, 40 | 238, 101 |
| Also buffering for 1 ms, and the generator's timer | 68, 32, 81 | 107, 96 |

The new delay took messages per vector from 1.025 to 1.092 down to 1.005 to 1.019. The rounds improve as the JIT finishes, and the last two variants ran later in each round, which favours them.
**Only the first cluster shows a gain in latency from the safepoint thread.** I had read pauses of up to 524 ms in the stores' safepoint logs. On a busy machine most of that was the phase
after the release, in which the loops preempt that thread, so it overstates the pause.

| Other change | Gain |
|---|---|
| Windows of 256 lookups instead of 64 | Least ns per lookup in `ProjectionBenchmark`: 169, 162, 160 before; 167, 158, 154 after |
| Table descriptions are prefetched without a branch | 8.1% of a read loop's samples before, and 6.8% after, in one profile each |
| A heap of 12 GiB for the load process on 32 CPUs, for both systems | 132 safepoints in 100 s instead of 571, and 3 that took over 3 ms to reach instead of 21. The run with 5 GiB included higher rates. This changes the benchmark, not the product. |

## Tried and not kept

| Option | Result |
|---|---|
| G1 with huge pages in the stores, and the parallel collector in the load process | One run: 2,200,000/s were answered with window p99 of 14 to 27 ms without hedges, where ZGC with 5 GiB collapsed. Server CPU was up to 8% lower. But each store paused 18 times a minute, for 3 to 34 ms. |
| Uncommon traps | 142, 154, 145 ns per lookup against 167, 158, 154. [Deoptimization](read-batching.md#deoptimization) still costs more. No option keeps the traps of range checks and drops only those of branches. |
| Prefetching the slot 4 or 7 after the home slot, instead of 2 | Least 146 to 147 and 148 to 156 ns, against 149 to 157. The medians were no better. |

## With the mass rollout

443b8e8c then ran with the whole workload, once per rate. [The earlier performance page](figures-of-0.4.0.md#reads-and-writes) has the conditions. I chose the rates from the runs above, and **all were too high**.

| Workload | Wait, s | Genlock: thousands of vectors/s, and p99 in ms | Valkey |
|---|---|---|---|
| Dense | 220 | 1,000: 24; 1,250: 27; 1,450: 97; 1,650: 222 | 570: 4.2; 640: 9.0; 710: 43 |
| Sparse | 53 | 200: 22; 300: 22; 380: 30; 460: 27 | 170: 3.4; 220: 7.7; 280: 10.6 |
| Ranking | 3 | 4,000: 17; 5,500: 14; 7,000: 26; 8,500: 156 | 3,000: 2.3; 3,700: 5.8; 4,500: 14 |
| Dense beside 32 spinning programs | 2 | 100: 9.3; 250: 10.4; 500: 26 | 50: 9.2; 100: 10.1; 250: 16 |
| Dense with TLS, string keys and seed 7 | 2 | 600: 11.7; 900: 17; 1,200: 20 | |

The p99 hardly depends on the rate, which points to stalls and not to the work per vector. Write p99 was 96 to 444 ms, against mostly 38 to 114 ms in the runs above.

One more run of that commit had 100,000 customers and no mass rollout. Write p99 was 56 to 73 ms, so the mass rollout probably causes the long writes. Read p99 was 18, 31 and 39 ms at
900,000, 1,200,000 and 1,450,000 vectors/s, but the wait was 467 s, so that run cannot tell whether reads regressed.

## What is left

- Find the stalls of the last section. No capacity search has been run.
- The stores are the limit: 1,900,000/s saturates them. Four times Valkey needs a third less work per vector and more slack, which no single change above gives.
- One array per route for its projectors and table descriptions could remove about half of the 1.1 µs of planning.
- A key's rows of several views lie in separate tables. One index per keyspace would replace 8 slot lookups by 4, but changes data versions and archives.
- The load process allocates about 2 KB per vector, and under a backlog ZGC takes 2.6 to 3.2 of its CPUs and stalls it.
- Ranking is limited by the load process, where checking is 54% of the reading loops. The client's typed getters, which resolve a feature's row on every call, are about half of that.
