# Excluding a slow node

## Problem

Every commit waits for every member. One store with 150 ms of network delay, or syncs of 100 ms, raised all writes to between 0.4 and 0.8 s, and `status` was clean. The stall reports need a whole second without a commit, so they never fired.

## Decision

Nodes report only themselves ([relay groups](relay-groups.md) has the detector). The registry decides in `SlowNodeTracker`.

| Option | Verdict |
|---|---|
| **Mark the node failed** | Chosen. One existing command takes its primaries, its place in `durable` and its caches, clients avoid it, and it [acknowledges](epoch-acknowledgement.md) the epoch, so no write waits for its lease. |
| A slow disk costs only the voter roles | Not built. A node without its shards of the largest keyspace answers no whole vector, so its caches would save no message. A voter would also need a way to acknowledge from memory. |
| Drain the node | Not built. Commits would wait for it until its shards are copied, and three nodes have nowhere to copy them. |

## What went wrong

- The first rule excluded any node three times as slow as the rest. In `SaturatedLinkTest` that hit the node whose link a read overload had filled first, and its readers would have filled the next. If more nodes than the
  excludable share report their network, none is now excluded for it.
- A node was readmitted when a shard lost its other voter, and excluded again at once: it was live but not yet durable, so no shard counted as needing it. Every voter now counts.
- On 48 one-core machines, two nodes reported slow syncs at the first writes. Each was then excluded four more times, mostly for round trips of 105 to 259 ms within 5 s of its return, which was its own catch-up. Each exclusion cost a failover.
  Reports now do not count while a node is joining, for up to 30 s, and must last 2.5 s instead of 1.5 s, because the detector repeats one episode for two seconds.
- In a later run, one machine that lost 22% of its time to the host stalled commits without reporting itself, and was excluded for 2, 4, 8 and 16 s within a minute. Each return delayed every shard again. The back-off
  now grows by a quarter of the node count, which on 48 nodes gives 2, 24 and 64 s. That was not measured on machines.

## On 48 one-core machines

One run of each fault, under the full reference load, with steady windows at p99 9 to 11 ms:

| Fault | Outcome |
|---|---|
| 150 ms of delay | Excluded after 3.3 s and named by `status`. One window had 14.4 ms, the next 10 to 11.8. |
| 10% packet loss for 20 s | Reads stayed at 10 to 11 ms, but the node never reported itself. It was finally excluded for a stall, with a window of 104 ms. **Missed.** |
| A disk of 20 IOPS | Excluded for a stall after 1.5 s, before its own reports counted. The window had 481 ms, and 650 reads of rows in flight at that primary failed. **Missed.** |

In the last case the node was back after 2 s, and `status` said nothing 16 s later. It now names a node for 2 minutes after any exclusion.

## Limits

An excluded node has no disk samples, so a disk that stays slow delays writes again for a few seconds after each back-off, at intervals that grow from 10 s to 320 s.
A new registry leader forgets the back-offs, but readmits no node that is still reporting.
