# A CPU for each read loop

In a rollout the read loops of a store with two CPUs [lost half of their time](where-the-time-goes.md#what-stands-in-the-way) to threads with a ninth of their weight.
Linux balances weights, so it puts both read loops on one CPU, and the node loop with the compilers on the other.

## Method

Release 0.4.0 ran `dense.yaml` with 40,000 customers on 20 of 32 Intel Xeon vCPUs of 2.1 GHz, while builds used the others: 4 stores on 8 CPUs, 20 clients on 12, 66,000 rows/s and 850,000 vectors/s.
That corresponds to 1.3 to 1.4M vectors/s on the whole machine. A script changed the threads' affinity and priority between windows of 5 s, each with a mass rollout, in a mixed order.

| Read loops of the stores | Loops of the load process | Read p99, ms | Slowest 1%: late start; in sockets, ms | CPUs for which the read loops waited |
|---|---|---|---|---|
| Pinned, slices of 1.2 ms | Not pinned | 98, 136, 27 | 32 to 176; 8 to 14 | 1.0 to 1.5 |
| The same | Not pinned, nice -10, slices of 0.4 ms | 68, 132, 27 | 38 to 135; 7 to 28 | 1.0 to 1.4 |
| The same | **Pinned** | 9.9 | 6; 6 | 1.2 |
| Not pinned | Pinned, nice -10, slices of 0.4 ms | 16.9, 28.0, 15.9 | 4 to 9; 12 to 26 | 1.4 to 1.5 |
| Pinned | The same | 7.6, 14.3 | 4 to 19; 5 to 8 | 0.9 to 1.1 |
| **Pinned, slices of 1.2 ms** | The same | 14.3, 8.4, 8.3 | 5 to 13; 5 to 9 | 0.9 to 1.2 |
| The same at nice -15 | The same | 6.1, 9.3 | 5 to 12; 4 | 0.7 |

The cluster's first window, with cold compilers, is left out. It had the variant of the last row but one, and p99 of 17 ms.

- **Pinning the read loops** cuts the time of the slowest reads in sockets to less than half. It has a cost where registry nodes share the stores' CPUs, as in the benchmark:
  they get what the read loops leave, and the mass promotion took 1.5 to 2.5 s instead of 1.0 to 1.3 in the comparable windows. A part of the gain is that this work is spread out.
- **Pinning the load process's loops** removes most late starts. It is a change of the benchmark, no gain of the product, and applies to the peers too.
- **The short slice** shows no gain in this table. In an earlier run at 800,000 vectors/s with slices of 1.5 ms, that time was 4.5 and 5.7 ms, against 8.8, 11.6 and 6.7 without.
  It is kept because a pinned loop that wakes cannot move to an idle CPU, and would wait for the rest of a background thread's slice of 2.8 ms.
- Nice -15 is not kept. The node loops then waited twice as long, write p50 rose from 12 to between 15 and 18 ms, and the systemd unit permits only -10.

A repetition that varied the load loops' slices was spoiled by other work on its CPUs, so they keep the default priority and slice.

## On the whole machine

32 AMD EPYC vCPUs, with six stores, 100,000 customers and the first changes that make a rollout cheaper. Each run had a warm-up of 20 s, and one window of 8 s with the mass rollout for each rate.
The variants alternated, twice each. The pinned ones also had the [decoder without branches](client-read-cost.md#later-attempts). No answer was wrong.

| Variant | Most steal in a window, % | Read p99 at 1.2M vectors/s, ms | 1.5M | 1.8M | 2.1M |
|---|---|---|---|---|---|
| Nothing pinned | 7; 4 | 108; 65 | 43; 67 | 173; 126 | 129; 311 |
| **Read loops and load loops pinned** | 2; 23 | 15; 197 | 17; 17 | 24; 42 | 78; 56 |
| The same, with one load loop per CPU instead of per client | 4; 32 | 137; 72 | 23; 100 | 18; failed | 210; failed |

**No window met 10 ms.** The stores' CPUs were over 90% busy at every rate, because a read loop spends spare time on smaller batches. Their compilers still took 0.4 to 1.1 CPUs, and the node loops waited as long as they ran.
With pinning, the slowest reads at 1.2 to 1.8M spent 14 to 27 ms in sockets in the quiet run, and started 1 to 6 ms late. **These windows probably missed the rollback**: it follows the promotion's reply, which now waits about 7 s for two delegates to hold each manifest. The runs of release 0.4.0 above had no such wait.

One load loop per CPU takes 5 to 8% less CPU time, but a loop with two clients fell behind at 2.1M, so it is not kept.

## Against release 0.4.0 and Valkey

5cdc94db alternated with d51abfdb three times on 32 AMD EPYC vCPUs, at full size. [The performance page](../docs/performance.md#reads-beside-valkey) has the commands, and the figures of d51abfdb and Valkey.
A script pinned the load loops of 5cdc94db in the same way, so the two differ only in the product. d51abfdb has all changes of this release, not only the pinning. No answer was wrong.

| Worst window's read p99, ms | 5cdc94db | d51abfdb |
|---|---|---|
| 1,000,000 vectors/s | 50, 9.3, 15.7 | 45, 7.0, 7.2 |
| 1,300,000 | 171, 7.8, 34 | 61, 8.1, 7.1 |
| 1,600,000 | Reads failed, 36, 105 | 139, 16, 18 |
| Most steal in a window, % | 29, 0.1, 2.7 | 16, 0.4, 1.3 |
| Write p99 at 1,300,000 in the last two runs, ms | 116, 299 | 99, 72 |
| Server CPU per vector there, µs | 8.1, 8.2 | 8.5, 8.4 |
| The promotion's reply there, s after its request | 1.2, 1.3 | 8.5, 9.0 |

**Twice Valkey's capacity was met in two of three runs.** The host spoiled the first pair. With its load loops pinned, 0.4.0 also passed 1,300,000 once, so a part of the rise from 1,000,000 is the benchmark's.
The rollback of d51abfdb ended after the last window at all rates of the first run, and at 1,600,000 in the third.

What stands in the way at 1,600,000, in the two quiet runs:

- The servers use 11.4 to 11.5 of their 12 CPUs. The read loops run on 8.3 and wait for 2.4 to 2.5, and the node loops run on 1.7 to 1.8 and wait as long. A node loop has a read loop's weight, so each round delays the read loop on its CPU.
- The slowest 1% of the reads spend 16 to 18 ms in sockets, and start only 2 to 3 ms late.
- A read loop takes 5.2 µs per vector there, against 3.8 with full batches and a limit of 1.6. [Its profile is flat](read-loop-cost.md#a-later-profile).
- The load process's loops use 16 of 20 CPUs, so it would also limit a run to about 2,100,000.

## Other workloads

Three stores on 6 CPUs and the load process on 4, with periodic changes but no mass rollout. The variants alternated between windows of 5 s, on a busy machine.

| Workload, vectors/s | Pinned | Not pinned |
|---|---|---|
| `sparse.yaml`, 300 clients, 40,000: p99, ms. Only the stores differ. | 2.6, 2.1, 1.0, 1.2 | 3.3, 1.5, 0.9 |
| The same at 70,000 | 2.9, 3.5, 2.1 | 1.8, 2.8, 2.3 |
| `ranking.yaml`, 6 clients, 900,000: p99, ms. Stores and load loops differ. | 17.8 (cold), 13.2 (10% steal), 10.7, 8.2 | 6.9, 6.2, 5.7 |
| The same at 1,500,000: thousands answered | 1,472, 1,351, 1,393 | 1,495, 1,503, 1,483 |
| `ranking.yaml` at 900,000 again, with 3 to 17% steal: p99, ms. Only the stores differ. | 123, 28, 18, 13 | 219, 16, 20, 14, 25 |

**Pinned load loops made ranking slower.** Its clients all cost the same, so two on one CPU saturate while those with their own are half idle. The load process therefore pins only with one vector per call.
Pinning the stores' loops changed neither workload beyond the noise.

## When a store pins

Only if its read loops are exactly as many as the CPUs that it may use, which by default holds for two and three CPUs.

| Case | Behaviour |
|---|---|
| Four or more CPUs, or a quota on a larger machine | Not pinned. A quarter of the CPUs has no read loop, and the scheduler can wake a loop there. This was not measured. |
| Several stores on the same two or three CPUs | Each pins its loops in a random order, because a store's first connection goes to its first loop. |
| The call is refused, or the system is not Linux | The loops keep all CPUs. |

The first version divided any set of CPUs among the loops. With 48 loops on 64 CPUs that other processes share, it would have tied most loops to one CPU each for no known gain.
