# The cost of caches on 48 nodes

## Problem

On 1,000 machines, 48 stores served 125,000 vectors/s at p99 8 ms without writes and 15 ms with them, and collapsed at 250,000 ([scale-out](scale-out.md)). I had blamed the
packets of replication without counting them.

48 real stores fit on one machine: 8 CPUs, the client on 2 more, only the first JIT tier, data in memory-backed files. The workload had the dense shape with 62 views and
1.06M rows, 2,000 vectors/s from 24 clients, and 3,000 rows/s. `ss` counted the packets of each connection. With 10,000 rows/s the released code failed 22 to 43% of 3,000 reads/s there.

A profile of one store showed three costs that grow with the readers:

| Cost | Share of the Java samples | Change |
|---|---|---|
| Each acknowledgement checked all 48 readers, and each tick searched the readers once per peer | 22% and 14% | 1. Remember one member that blocks the commit, and compute the joiners once per roster |
| Each direction had its own connection, so TCP answered every frame with a packet | In the kernel | 2. Two nodes share a connection |
| Every keyspace had 96 shards, so each node held 288 cached ones. A shrink waited for a day, and the read rate counted against it. | The rest | 3. Shrink a keyspace before caching it. A new image also visits only the changed rosters. |

## Result

One run each, in the order released, 1 to 3, 1, 1 and 2. Rates are per store.

| Version | Peer packets/s with data | Without | Busy CPUs | Messages per vector | Read p50, p99, ms | Write p99, ms | Caches complete after | Target changes |
|---|---:|---:|---:|---:|---|---:|---:|---:|
| 6887285 | 1,175 | 1,055 | 0.150, saturated | 1.16 | 2.8, 41.7 | 743 | 50 s | 4,228 |
| Change 1 | 2,001 | 1,810 | 0.149 | 1.16 | 0.64, 12.6 | 265 | 44 s | 4,101 |
| 1 and 2 | 1,990 | 531 | 0.139 | 1.15 | 0.67, 11.4 | 245 | 41 s | 4,113 |
| 1 to 3 | 350 | 177 | 0.075 | 1.03 | 0.52, 5.6 | 162 | 28 s | 216 |

Change 1 raised the packets, probably because loops that keep up put fewer messages into a frame. At this write rate the keyspaces shrink to 6 shards each. At the reference
rate they need 20, 14 and 6, so change 3 saves fewer packets there.

24 stores on the 12 server CPUs of an otherwise idle machine, alternating: `dense.yaml` with 215,000 entities, 100,000 vectors/s, 20,000 rows/s and no rollouts, for 20 s after 60 s of warm-up.

| Commit | Worst-window p99, ms | Write p99, ms | Messages per vector | Server CPU per vector, µs |
|---|---|---|---|---|
| 6887285 | 17.7, 6.9, 14.9 | 812, 461, 839 | 1.52, 1.38, 1.50 | 109, 104, 105 |
| 926f3da | 2.9, 2.6, 2.9 | 58, 52, 55 | 1.01 in all | 89, 86, 89 |

## Choices

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Which connection is shared | The one from the smaller id, offered by a frame without messages. An older node sends no offer and ignores one, so a rolling upgrade needs nothing more. | Replying on whichever connection a message came from: an older node drops such frames. |
| Shards of a cached keyspace | One per 2,000 rows/s or 128 MiB of view rows | Always 6: each primary would send 30 MB/s to 47 caches, and all their first copies. |
| Fewer frames still | Nothing | A tree of caches: a stalled commit would no longer name the node that stalls it. |

## What went wrong

- The first version shrank a keyspace to 6 shards and grew it to 16 at once. The writes that had waited for the switch arrived together and counted as its rate.
  A keyspace that has or is about to get caches now grows only after 10 minutes, which also outlasts most bulk loads.
- The cache planner added the old and new shards of a reshard together, so a small keyspace could look like the largest. It now measures the serving shards.
- Reads timed out with `NOT_READER` in two of those three warm-ups. Reading the code gave two causes. A node pushes at most one update in 100 ms, and spent it on a reshard's seal, so the
  switch arrived late. The refused reads then waited for the retry budget. The seal is no longer pushed, and new shards release all waiting reads (`ReadRoutingTest`: 1 of 2,000
  within 10 ms before, all after). Twelve stores at 30,000 vectors/s did not reproduce the timeouts with either version. In three alternating runs of the first 40 s on 24 stores, 926f3da had success of
  99.993% (expired leases, on a busy host), 100% and 99.991% (`NOT_READER`), and 539175c 100% in all. The worst window's p99.9 fell from 420, 233 and 684 ms to 79, 154 and 62 ms.

The price of change 3 is one reshard per small keyspace soon after its first reads, during which its writes wait for about 3 s. The reshards run one at a time, so the third
keyspace gets its first cache only after about 20 to 30 s. Those 40 s averaged 3.1 to 3.2 messages per vector, with window p99 of 9 to 35 ms.

A rolling upgrade of 6 stores and 3 registry nodes from 6887285 to 16b7b67, under clients of both versions, failed no read or write. The checker found no violation in 383,457 calls.
