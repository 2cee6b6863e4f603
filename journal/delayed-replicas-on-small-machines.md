# Delayed replicas and today's caches on small machines

## The question

On one machine a packet costs a few microseconds and no process loses its host's CPU, so a run there cannot show what limits small machines: 110 µs per packet, 12 ms per megabyte,
and commits that wait for the slowest of many hosts. Three questions need such machines, and decide what runs on 1,000:

1. With two cores per store and the small frame budget, do synchronous caches keep every steady window below 10 ms, or within 1.25 times the echo?
2. On the same machines, do delayed replicas have a lower read p99, and do they keep write p99 below 1 s, also while a replica is paused?
3. What does the mass rollout cost clients that share a core, now that it is cheaper?

The smallest cluster that answers them gives each machine its load at full scale, which is 1,000 vectors/s and all 100,000 rows/s per store, and has three times as many stores as voter nodes:
36 stores, 3 registry nodes and 3 writers with two cores, one driver with four, and 432 client processes on 108 machines.

## The runs

Commit 30bb5169 ran on those machines with its default settings, `dense.yaml` with 300,000 customers (13.1M rows) and 100,000 rows/s. `keyspace pin` chose the protocol.
Each run had a definition change every 15 s and one mass rollout. Every read succeeded, and no answer was wrong. No run is left out.

| In this order | Vectors/s | p99 of the 10 s windows, ms | p99 of the run; of the echo after it | Write p50, p99 and maximum, ms |
|---|---|---|---|---|
| Caches on all 36 stores, 80 s | 36,000 | 10.8 to 14.3 | 12.4; 14.7 | 487, 1,147, 1,769 |
| 12 voters and 24 delayed replicas, 60 s | 26,000 | 18.2 to 26.9 | 21.9; no echo | 659, 848, 1,081 |
| The same, 60 s | 36,000 | 15.6 to 22.9 | 19.1; no echo | 655, 770, 1,065 |
| The same, 80 s, with one replica paused for 10 s | 26,000 | 13.4 to 16.9 | 14.9; 16.5 | 659, 766, 1,065 |

Voters serve no reads, so 26,000 vectors/s gives a delayed replica the load that it has at full scale.

## The answers

1. No window was below 10 ms, and none of the echo's either (12.8 to 17.9 ms). Caches had 0.84 times the echo's p99. The small budget was not what ran: the stores measured
   18 to 49 µs per packet, and the five that were asked had chosen 800 or 1,600 frames/s.
2. Delayed replicas had 0.90 times the echo's p99, so they did not read faster. They kept write p99 below 1 s, which caches did not, and the pause showed in neither reads nor writes.
   The two runs without an echo were clearly slower than the last. Cold code and the hosts' noise are both possible causes, and these runs cannot tell them apart.
3. The mass rollout no longer stands out. Its windows had 13.4 and 11.1 ms with caches, and 16.9 and 15.1 ms with delayed replicas. 99% of the clients knew of the rollback within 0.24 to 0.39 s.

In 20 s of the last run a store was 17 to 38% busy, and six of the 36 lost 10 to 46% of their time to their hosts. A replica held 0.6% of its reads for an entry, for 3 ms on average.
More speed in the store will therefore not reach 10 ms on these machines. Steering clients away from a store whose host stalls it might, and has not been tried.

Turning the customers' keyspace into a delayed one took over a minute, and the other three under a minute together.
This commit precedes d26a269c, which stops a paused replica from fetching snapshots repeatedly.
