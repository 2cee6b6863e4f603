# A mass rollout that reads do not notice

## Problem

Promoting and revoking 1,200 deployments gave the worst window everywhere: 19 ms on one machine, and 26 to 282 ms with six clients on a core.
With 120 admitted manifests per deployment, a rollback stalled unrelated reads for 0.5 to 0.7 s.

## Method

Eighteen `bench worker` JVMs stood for 3,000 clients: six on each of three cores, with 83 vectors/s each, the first-tier compiler and the serial collector.
The cluster had three stores and the definitions of `dense.yaml`, with few keys. Windows lasted 2 s. The machine had other work, with a load average of 14 to 68 on 32 cores.
CPU time per thread came from `schedstat`, and the rest from class loading logs and async-profiler.

## Most of it was the benchmark

| Cost per process | Cause | Change |
|---|---|---|
| 150 ms, and 100 ms of compilation | The first fetch of a manifest built its codecs. A model server has loaded a model before. | A worker fetches one at its start. |
| A full collection of 59 ms | Those classes crossed the metaspace threshold. | `bench` sets `MetaspaceSize`, and a worker collects once before its run. |
| p99 of 29 to 45 ms in the first window, 14 to 18 in the second | All workers summarized a window at its end, in cold code. | Only worker 0 does. |

The first two took the worst window from 226 to 44 ms, in one profiled run each. **None of these is a gain of the product**, and both columns below have all three.

## Changes of the product

| Worst window's p99, ms, in alternating runs | Before | After |
|---|---|---|
| Promotion | 8.9, 8.8, 7.6 | 8.1, 7.1, 6.6 |
| Revoking rollback | 37.4, 29.7, 30.5 | 5.0, 4.9, 4.6 |
| Median window | 4.0, 4.4, 3.6 | 3.6, 3.8, 3.5 |

| Change | Its own gain |
|---|---|
| `RolloutWarmup` revokes a manifest against a node in memory | The client's own classes and call sites no longer load in a rollout. With the prepared decoders, the rollback's window went from 44 to 20 ms, in one profiled run each. |
| `RouteFrames` replaces CBOR for routes | CBOR took each loop 2.7 of the remaining 7 ms. In the dense workload, the stores' encoding of replies fell from 93 to 41 ms. |
| `RouteLayout` is built by the thread that opens a reader, and kept for a rollback | Binding took the loops of the dense workload 157 ms, and now 23 ms. |
| `DeploymentDelta` holds only changed routes | With 120 admitted manifests, the longest gap in unrelated reads is 0.1 to 0.2 s, and their p99 20 to 26 ms, on busy CPUs. An earlier run on idle ones had 0.5 to 0.7 s and 60 to 118 ms. |

The dense figures are CPU time in the 7 s around both changes, from one run each with 32 clients, three stores and 15,000 vectors/s.

**No gain in the dense workload's latency is shown.** Its CPUs were oversubscribed, with load averages of 36 to 125, and steady windows reached 760 ms. The rollout's worst window still stood out in every run:
293, 76, 253 and 258 ms before, and 408, 143, 807 and 244 ms after. The last two pairs had no optimizing compiler. In a profile, no client loop spent more than 16 of any 100 ms on the rollback, so that is not the cause.

## The lock in the client

The benchmark opens readers at nice 10, and `ClientContext.submit` took a monitor that the loop takes too. It now uses a lock-free map.
`dense.yaml` with 100,000 customers ran at 1,000,000 vectors/s on an idle 32-core machine, with windows of 1 s and no other definition change. Three alternating runs:

| | Before (29e4597b) | After (3b8a5621) |
|---|---|---|
| Worst p99 in the 5 s from the promotion, which include the rollback, ms | 204, 179, 69 | 29, 24, 25 |
| Worst p99 in the 4 s before it, ms | 112, 67, 115 | 46, 123, 53 |
| Worst p99 in the last 5 s, ms | 8.0, 6.2, 10.1 | 5.9, 5.7, 7.1 |
| Mean late start of the slowest 1% of reads, ms | 17.8, 11.0, 1.1 | 1.3, 0.6, 0.6 |
| The last client has swapped after the promotion; after the rollback, s | 4.2, 3.2, 3.6; 0.79, 0.88, 1.07 | 2.4, 2.6, 3.2; 0.69, 0.70, 0.65 |

The second commit also steers by [lost hedges](client-hedging.md#stores-that-stall), and the two changes were not measured apart. Fewer late starts point to the lock.
The warm-up of 12 s was too short, as the second line shows, so the rollout met stores that were 94% busy. **It still misses 10 ms.** The slowest 1% now spend 24 to 43 ms in the network and the sockets,
while 0.8 to 0.9 store threads per CPU wait for one.

## Thread priorities

At full size and 1,000,000 vectors/s, the rollout's window had read p99 of 80, 26 and 229 ms at 2e282585, and 27, 23 and 23 ms in 0.3.0.
One suspect was 5ef1a417, which put the commit path at nice -15 and the registry at -10, with the read loops at -10. Tasks of 15 to 60 ms on a node loop then had three times a read loop's weight.

c7072026 alternated with a revert of only those priorities, three times each, on an idle 32-core machine. `ps` confirmed the nice values in each run. No read or write failed in a measured window, and no answer was wrong.

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=150000 --warmup 22 --duration 10 --rate 1000000,1000000 --json
```

| Window | Measure | Commit path -15, registry -10 | **Commit path -10, registry 0** |
|---|---|---|---|
| First mass rollout | Read p99, ms | 58.4, 28.7, 28.4 | 9.98, 9.2, 13.4 |
| | The slowest 1% in the network and sockets, ms | 55, 41, 35 | 12, 10, 16 |
| | Write p50, ms | 17.5, 14.5, 14.0 | 15.0, 15.3, 14.9 |
| | Write p99, ms | 276, 272, 303 | 181, 391, 234 |
| | Steal on the stores' CPUs; the clients', % | 2.0, 1.3, 0.6; 6.4, 3.5, 1.7 | 0.3, 0.3, 0.1; 0.7, 0.7, 0.3 |
| Second, with another definition change | Read p99 | 23.2, 11.2, 12.1 | 6.2, 5.1, 6.7 |
| | The slowest 1% in the network and sockets | 28, 13, 19 | 6, 5, 8 |
| | Write p50 | 13.5, 11.7, 11.9 | 13.1, 13.1, 13.4 |
| | Write p99 | 193, 95, 111 | 101, 84, 109 |
| | Steal | 2.7, 0.3, 0.1; 6.4, 0.8, 0.3 | 0.1, 0.2, 0.1; 0.4, 0.4, 0.4 |

**The revert is kept**: its read p99 is lower in every run of both windows. Write p50 is about 1 ms higher, except against the contended first run, and the ranges of write p99 overlap.

- Steal favours the revert, in the first window of all three pairs. The last two pairs of the second window had under 1% on both sides, and read p99 still halved.
- The commit path and the registry were not measured apart.
- The full size, higher rates and 0.3.0 were not run. So this does not show that the priorities explain all of the 80 and 229 ms.
- The raised priorities had [lowered write p50](where-the-time-goes.md#what-was-changed) from 23 to 28 ms to about 15 at 1,500,000 to 1,800,000 vectors/s, together with a cheaper read loop. That gain is probably lost in part.
  A registry that shares saturated CPUs with stores can starve again.

| Option not measured | Note |
|---|---|
| Keep the commit path at -15, and decode images off the node loop | It could keep both gains, but is a larger change. |
| Pin each read loop to one CPU | It was best in [a model of the scheduler](where-the-time-goes.md#what-stands-in-the-way). |
| Revert the compiler options, or the projectors in routes | Both columns have them, so their effect on a rollout is unknown. |

## Not built

- Deferring the notice of a promotion to each client's next ping would spread the work, but delays a rollback by up to 500 ms. Six model loads on a core last about that long anyway.
- Replacing lambdas by classes instead of a warm-up still loads a class for each, and the next edit would undo it.

## What remains

- The promotion's window is the model server's own loading, 25 ms per process at a low priority, and 20 ms of compilation at the normal one.
- A store's read loop still compiles a projector at the first read of a new view generation and feature mask: about 4 ms per loop for 30 views.
- A store that lacks the newest epoch holds reads of a new route until it has renewed its lease. With three stores all are lease delegates, so these runs cannot show that.
- With 120 admitted manifests, a rollback still takes the registry about 1 s. Its reply lists every admitted manifest.
- A manifest from another cluster has other generation numbers, and `promote VIEW@N` serves another generation than the trained one. Both build their decoders on the loop, once.
