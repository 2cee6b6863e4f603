# Overload of the network

## Problem

On 15 stores capped at 12 Mbit/s, excess reads starved writes for 30 to 40 s, and excess writes stalled the cluster; see
[Congestion](failure-detection.md#congestion). Leases, commits and replies share each link's queues, and only the clients limited anything.

`capped.yaml` reproduces both on 5 cores of a busy shared machine: 6 stores behind `tbf` at 8 Mbit/s with a queue of 2 s, BBR, and 900 clients.
With 360 clients the old version recovered in 5 s. [capacity-of-0.1.0](capacity-of-0.1.0.md) has the commands.

## Result

Before is 926f3da and after is 928d0bc. The runs alternated, and no answer was wrong.

| Load | Figure | Before | After |
|---|---|---|---|
| 15,000 vectors/s, 500 rows/s | Answered vectors/s | 2,165; 2,110; 1,537 | 5,157; 4,706; 4,891 |
| | Saved rows/s | 1; 0; 1 | 488; 516; 510 |
| | Longest write | Timeouts at 10 s | 2.5; 2.5; 2.9 s |
| | Messages per answer | 2.7; 3.4; 4.3 | 1.3; 1.4; 1.3 |
| | Evictions | 2; 2; 2 | 0; 0; 0 |
| 1,000 vectors/s, 30,000 rows/s | Successful reads | 49%; 49%; 44% | 100% |
| | Saved rows/s | 0; 0; 0 | 2,629; 2,420; 2,525 |
| | Evictions | 2; 2; 4 | 0; 0; 0 |

In the last write run, the stores sent about 85% of their links' rate.

Without a cap, on 3 stores that share 3 cores. The first pair used a build from before the kernel's round trip was consulted, and longer runs.

| Load | Figure | Before | After |
|---|---|---|---|
| 30,000 vectors/s, 20,000 rows/s | Read p99, ms | 3.4; 3.6; 3.9 | 3.6; 3.7; 3.8 |
| | Write p50, ms | 9.4; 8.3; 8.5 | 10.1; 9.4; 8.5 |
| | Longest write after a kill, s | 1.38; 1.44; 1.29 | 1.36; 1.43; 1.46 |
| | After a pause | 1.51; 1.46; 1.48 | 1.36; 1.64; 1.42 |
| | After an isolation | 1.37; 1.53; 1.46 | 1.32; 1.29; 1.40 |
| 10,000 vectors/s, 500,000 rows/s offered | Saved rows/s | 194,000; 230,000; 277,000 | 229,000; 230,000; 317,000 |
| | Read p99, ms | 25; 23; 20 | **45; 49; 37** |

The last line is a cost, at twice the write capacity. No store logged throttling there. My unverified guess: pushes are now refused by shard, so the small, hot keyspaces
receive more of their writes. These cores cannot reach 500,000 rows/s, so that figure was not repeated.

Neither half works by itself. Each ran once, for 10 s of excess reads and 16 s of excess writes.

| New code | Excess reads: vectors/s | Rows/s | Evictions | Excess writes: successful reads | Rows/s | Evictions |
|---|---:|---:|---:|---:|---:|---:|
| Stores only | 1,161 | 394 | 0 | 73% | 0 | 1 |
| Clients only | 2,652 | 2 | 2 | 94% | 118 | 2 |

Old clients retry every refusal that their budget allows, at 16 messages per answer, so they get fewer answers from new stores than from old ones.
With both halves and a queue of 50 ms, one read overload of 10 s gave 4,862 vectors/s, 558 rows/s and 0 evictions.

## Choices

| Part | Choice | Rejected, without a measurement |
|---|---|---|
| Signal | An echo to the two busiest peers, behind the entries in the socket | Commit latency, which includes disks. The lease's round trip, because a slow registry would shed reads everywhere. |
| Excess reads | The node refuses above a byte rate, and clients cut their rate on refusals | Priority marks for leases, which depend on the network |
| Excess writes | Smaller entries, a client window of 2 s, and refusal in the client | Refusal at the node, by when the rows have used the link |
| Sharing | Reduce the traffic that exceeds its share | Strict priority for reads, which starves writes |
| A cut-off node during congestion | Nodes withhold reports about peers that answer late. The registry excludes the only node that has lost three quarters of its peers for 5 s. | Shorter timeouts for all reports |

In `SaturatedLinkTest` and `CongestionTest`, a node that is cut off during congestion is removed within 6 s. That was not run on real processes. A healthy node
with only two peers, whose links both stall for 5 s, looks the same and is excluded too.

## Steps and wrong guesses

Each figure is one run, and includes the steps above it.

| Step | Result |
|---|---|
| Nodes refuse reads; clients limit only their reads in flight | No eviction, but 2,900 vectors/s at 4.6 messages per answer. Refusals are prompt, so that limit never applies. |
| Clients cut their rate on refusals | 3,300 at 2.4, oscillating every 4 s |
| Both limits last longer | 3,000 at 2.8. Their early end was not the cause. |
| Nodes reduce every 100 ms while the delay grows, and shedding clients force no early hedge | 4,600 at 1.4. A trace showed that the second reduction had come 1.3 s late, because a growing queue delays its own samples. |
| Smaller entries, and a write window that shrinks by each slow message | 98% of the reads, but 456 rows/s and 2 evictions. Shards were saving writes that had timed out. |
| The window follows the saved rate, writes expire after 5 s, and stalls are reported later | 2,653 rows/s and no eviction |

- "A delay of 100 ms means a full link." It includes both protocol loops, so the kernel's round trip must now confirm it. With a threshold of 20 ms, saturated CPUs still caused three reductions of
  entries, probably through delayed acknowledgements. With 50 ms, one such run with rollouts had none, and no `OVERLOADED`. The price: a backlog that stays in the socket, with a short
  round trip and no loss, is not throttled.
- With a window of 1 s, and any queue counted as a backlog, saturated CPUs made clients refuse 2 to 3% of the pushes that the old version saved. A backlog now needs a full window.
- In the simulator's unbounded queue, a surge of several times the link's rate returned no probe for 2 to 3 s, and nodes were evicted. A tripled reply rate while peers and registry are all late now counts as congestion.
- Gentler reductions of entries lowered the simulated goodput from 190 to 182 rows/s, and slower growth after a reduction raised it to 194. Those links carry 310 without reads.
  `SaturatedLinkTest` requires 190, so its margin is small.
- With a queue of 50 ms, an intermediate build saved 2,516 rows/s and answered all reads, but evicted one store when the cap began.
- The earlier fix of the accept backlog did nothing on epoll, which its first test showed. Netty also needs `respectMaybeMoreData(false)`.

## The delay in one direction

`SaturatedLinkTest` failed when writes got smaller frames. Other seeds showed that it had passed by chance: it needs 5,700 rows in 30 s, and 2 of 8 seeds reached that
before the change. Bytes per link showed the cause. The signal was a round trip, so a node also reduced its entries for the queue at a peer, and one node filled its link while the others were
at 70 to 77%. A pong now carries the time at which its ping arrived, from which `OutboundDelay` bounds the outbound part.

| Signal for the size of entries | Seeds | Rows in 30 s | Slowest read |
|---|---:|---:|---:|
| Slowest round trip, before binary write frames | 8 | 5,059 to 5,877 | 73 to 91 ms |
| The same, after | 8 | 5,081 to 6,016 | 65 to 107 ms |
| Slowest minus half of the fastest | 4 | 4,476 to 4,627 | 44 to 61 ms |
| Two thirds of the slowest | 4 | 5,430 to 5,840 | 88 to 105 ms |
| Mean of the slowest and the fastest | 4 | 5,632 to 6,188 | 88 to 115 ms |
| Upper bound of the outbound delay (chosen) | 8 | 5,811 to 6,118 | 97 to 176 ms |

I expected the third to raise the rate. It let one node take its whole link, and the others backed off to 55%. The chosen signal costs read latency during
a write overload, because every link now has a queue. These are simulated links; the runs on real ones above were not repeated.

## Not done

Snapshots and reshard copies are not throttled. Before these changes, cache joins alone on these links caused two evictions, so the benchmark caps the links after the caches have joined.

## On a whole machine

Three alternating runs on 32 otherwise idle vCPUs, with 300,000 customers, no link cap and 20 s per load. The later commit also has the shared peer connections and deferred topology updates.

| | 6887285 | 51883b9 |
|---|---|---|
| Wait of the vCPUs for the host, s | 25, 17, 57 | 65, 49, 189 |
| Dense, 1,500,000 vectors/s: p99, ms | 5.6, 4.2, 11.3 | 5.9, 8.9, 17.8 |
| Server CPU per vector, µs | 6.6, 6.6, 6.6 | 6.5, 6.7, 6.2 |
| Sparse, 300,000 vectors/s: p99, ms | 4.9, 4.7, 6.2 | 5.9, 6.7, 10.2 |
| Server CPU per vector, µs | 34.7, 34.4, 34.7 | 35.0, 34.6, 35.2 |
| 500,000 rows/s offered: thousands saved per second | 464, 568, 532 | 515, 470, 502 |
| Write p99, s | 2.4, 3.0, 1.8 | Over 1% refused, 1.6, 1.1 |

The CPU time is unchanged. **Read p99 was higher in every pair**, but so was the wait for the host, and p99 follows that wait within each commit. These runs cannot exclude a small regression.
Both commits were saturated by 500,000 rows/s here, although an earlier run on another host had a write p99 of 100 ms.
