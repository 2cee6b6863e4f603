# The run with 40M entities

## The question

One machine holds three copies of about 100M rows. The customer has 1.06 billion, which take 270 GB of tables, so only a cluster can answer these:

1. Can every unstreamed source be replaced within 10 minutes beside 250,000 vectors/s, and what does that add to read p99?
2. After all nodes stop at once, how long does it take until every shard serves?
3. How many ranking candidates a second does that cluster serve?

## The size of the cluster

A rehearsal with 13M rows on three stores took 85 bytes of tables and, after one replace, 210 bytes of disk for each copy of a row, of which 25 were spare log segments.
That is about 600 GB of disk in all. The available machines have 24 GiB of free disk whatever their size, so disk sets the count: 36 stores.
With six cores each they stay below the 256 store cores of the ranking target. The client machines are added only after the load.

## The run

Commit 827f3919 (the servers of 5cdc94db) ran `full-size.yaml` once, with 36 shards for each keyspace, `--caches hot_shards` and no rollouts. No answer was wrong.
The replace used `genlock bench replace`, which no release has. Commit b2fffbfe has it.

| Machines | Cores each |
|---|---|
| 36 stores with 24 GiB of memory, in 3 zones | 6 |
| 3 registry nodes | 2 |
| 1 loader | 8 |
| 20 readers with two clients each, and 2 writers | 4 |

| Step | Result | Target |
|---|---|---|
| First load, 1,057,993,664 rows | 350 s. Each store has 6.8 GiB of tables. | |
| Replace of 480 sources, 846,377,265 rows, ten at a time | 544.5 s; no load failed. Each store then has 15 to 16 GiB on disk. | 600 s |
| Read p99 of the six 10 s windows before it | Median 18.3 ms; 16.9 to 23.2 | 10 ms |
| The same for its first 42 windows | Median 25.6 ms, or 1.4 times; 17.5 to 58.4 | 1.25 times |
| Write p99 of those 48 windows | 930 ms; 88 ms in a run without the replace | |
| All nodes are killed, and start with an empty page cache | Every shard serves after 37 to 40 s, with all replicas after 45 s. The probes of all 480 sources had the new rows. | 60 s |
| Ranking: 2M, 5M and 10M candidates/s | Worst-window p99 of 34, 41 and 264 ms; no read failed | 20 ms |
| Ranking: 20M candidates/s | 14.7M answered | 20M |

## Where the time goes

| 250,000 vectors/s and the replace | Typical read | Slowest 1% |
|---|---|---|
| Late start and client queue, ms | 0.83 | 2.7 |
| Earlier attempts | 0 | 12.8 |
| Network | 3.94 | 27.0 |
| Store | 0.06 | 0.48 |

| Share of the CPUs, % | User | Kernel | Disk | Stolen | Idle |
|---|---|---|---|---|---|
| Stores | 13 | 33 | 3 | 4 | 47 |
| Readers | 12 | 36 | 0 | 3 | 49 |

## What stands in the way

- **Messages.** No keyspace but the zones fits on one store, so a vector takes 3.5 messages and waits for the slowest. A store measured 88 µs of CPU per packet outside its process, because this network
  is made of tunnels. Six stores of 128 GiB would cache three keyspaces and need one message, but the largest machines of a cluster here have 32 GiB. No echo was run.
- **Ranking was limited by the 40 clients**, whose loops started 205 of the slowest 243 ms late at 10M candidates/s. The stores were 58% idle at every rate.
- **The replace came from one loader**, whose host took 11 to 23% of its CPUs. The first load, from the same machine, was twice as fast beside no reads. Which limits the replace was not determined.

## Flaws

- In the first read run, the host of one reader took 38% of its CPUs, and that machine had 96% of the slowest reads: p99 was 29 to 38 ms. It was replaced before the other runs.
- The read run ended 420 s into the replace. A second covered its last 100 s with p99 of 20 to 29 ms and 19 of the 20 readers, after an unmeasured gap of 23 s in which the workers were still starting.
  That run's windows after the replace had a median of 23 ms, so part of the factor of 1.4 may be the hosts' drift.
- A first ranking run was void, because most workers missed their start time.
- The stores' directories did not fit on the volume that drops unsynced writes. Only the registry lost power; the stores were killed while idle, and their page caches dropped.
- The restart's time counts from the start of the processes.
