# Delayed replicas and today's caches on small machines

## The question

On one machine a packet costs a few microseconds and no process loses its host's CPU, so a run there cannot show what limits small machines: 110 µs per packet, 12 ms per megabyte,
and commits that wait for the slowest of many hosts. Three questions need such machines, and decide what runs on 1,000:

1. With two cores per store and the small frame budget, do synchronous caches keep every steady window below 10 ms, or within 1.25 times the echo?
2. On the same machines, do delayed replicas have a lower read p99, and do they keep write p99 below 1 s, also while a replica is paused?
3. What does the mass rollout cost clients that share a core, now that it is cheaper?

The smallest cluster that answers them gives each machine its load at full scale, which is 1,000 vectors/s and all 100,000 rows/s per store, and has three times as many stores as voter nodes:
36 stores, 3 registry nodes and 3 writers with two cores, one driver with four, and 432 client processes on 108 machines.
