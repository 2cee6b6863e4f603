# Relay groups and the frame budget

## Problem

On 48 machines with one core, reads alone had the p99 of an echo service, 7 ms. With 50,000 rows/s they had 23 ms. An echo service tolerated 7 MB/s between
stores in 400 frames/s, and had p99 32 ms with the same bytes in 1,000. Every entry cost its primary three frames per cache, so caches stopped at 48 nodes.
[An earlier entry](cache-fan-out.md#choices) had rejected a tree, because a stalled commit would no longer name its cause.

Frame counts and write latencies below are from `FrameBudgetTest`: virtual time, one seed, 6,400 rows/s in calls of 2 rows, three keyspaces cached everywhere and one with two shards per node, one-way delays of
0.2 to 2 ms, and wall clocks that are up to 10 ms wrong. Frames are the mean of all stores and the busiest store's busiest second. "The model" is 48 real stores and 48 client machines with one core, once per version.

## The shape of the layer

A relay copies a whole encoded frame, which still names its maker. The replicas therefore needed no change, and an acknowledgement cannot be counted for another incarnation. The primary keeps one stream
per cache, and the layer merges the equal messages of one loop pass. A relay keeps no state but its send queues.

| Question | Chosen | Rejected, by calculation for 330 stores |
|---|---|---|
| How do several primaries share a relay's frames? | Those of one stripe start together, and the relay waits 10 ms | Forwarding at once: 3.8 times the frames. A minimum interval per link needs no common clock, but each of three hops then waits a whole interval, about 80 ms, with no time left over for late members. |
| Do all primaries start together? | The stripes take turns | One instant: every node would apply a whole round, 25,000 rows, at once. |
| How many members relay? | All, except primaries if they are under a quarter of the nodes | One per group: 17 times the cluster's write rate through one core |
| The combined acknowledgement | The members' own frames in one | A bitmap made by the relay: smaller, but the relay would have to know terms and replica ids |
| The budget | Rounds sized for 80% of it, and a token bucket behind them | The bucket alone: once empty, every hop waits for all 34 peers |
| Is the budget the same everywhere? | 400 with one processor, else 5,000 | 400 on six large stores would make their rounds of 8 ms last 64 |

## Steps

| Version | Frames/s at 12 stores | At 48 | At 330 | Write p99 at 48, 330, ms |
|---|---|---|---|---|
| Relays from 18 stores on; rounds of 200 ms | 352, 367 | 346, 396 | | 329 |
| Relays from 10 stores; uncached shards get a fifth of the budget instead of the rest | 228, 264 | 288, 375 | 353, 398 | 268, 534 |
| Round trips from timestamps in every frame, so busy nodes send no pings | 193, 218 | 240, 336 | | 266 |
| Scheduled visibility; the grid in the reference clock instead of wall time | | 219, 337 | 316, 398 | 383, **985** |
| Late shards wait for a half round; rounds of 250 and 280 ms | 149, 165 | 183, 259 | 239, 376 | 370, 488 |
| The visibility time fills the round | 151, 171 | 183, 255 | | 505 |
| Entry frames are spread over a fifth of the round | 154, 174 | 204, 272 | 264, 366 | 499, **852** |
| Notices leave twice as fast | | 205, 273 | 265, 377 | 499, 551 |
| Acknowledgements leave when the group is complete; gaps follow the bytes | 162, 188 | 185, 252 | 240, 370 | 498, 551 |

At 200 stores the last version sends 214 and 268 frames/s, with write p99 499 ms. Calls of 100 rows cost within 5% of those frames at every size.

- **Wall time was not good enough.** With 10 ms of error a relay sent its entries in 42 frames/s where 30 suffice, and the real machines differ by tens of milliseconds.
- **Catching up at once was unstable.** I expected shards that are late for one cause to stay together. Their visibility times differ, so each cost its own frames, the buckets emptied, and all shards stayed late.
- A shard that took a half round stayed half a round out of step for ever, in my first draft. It now skips the next regular round instead.

## What the real machines showed

| Symptom in the model | Cause | Change |
|---|---|---|
| Writes collapsed at 34,000 rows/s, with entries cut to 28% on idle links | The kernel's view confirmed a delay whenever data was unacknowledged and the last acknowledgement was 150 ms old. Links to relays are always that idle. The delay also came from the two busiest peers, which were sending snapshots. | The data itself must be overdue. With relays, only a delay common to all peers counts. |
| With the throttle off, 91,000 of 100,000 rows/s | An entry took 128 KiB or 16 ms, and a writer had 320 KiB in flight, per commit of 250 ms | All three grow with the round. The next run refused writes only in one stall. |
| Two slow machines were excluded ten times, for their disk and their network | Their own loops were late, at the first writes and then while rejoining | See below |
| Window p99 of 12 to 15 ms with writes, and 8 to 9 without | Bytes are not free: by the machines' busy time, about 12 ms per MB. A relay wrote 1.9 MB within 7 ms, and replies queued behind it. The echo service had spaced its frames evenly. | Relays spread their frames, and `SO_MAX_PACING_RATE` spaces the packets. Steady windows were about 2 ms better, in separate runs. |
| With that, replication took 200 ms per entry, and write p50 was 791 ms | The bypass timeout of 160 ms expired 1.7 times per entry, and each repetition added bytes. A late acknowledgement waited for a second linger of 50 ms. | 230 ms; the last acknowledgement ends the wait. A dead relay stalls the commit as a reader anyway, so an early bypass gains little. |

## One core

I planned to apply entries in slices. A C program showed that the scheduler can do that for all of the loop's work. On one CPU it ran a tunnel thread with 110 µs per packet, a read thread with 500 reads/s, and a protocol thread
with bursts of 5 ms every 30 ms. Read latency in ms, 4 s per run:

| Protocol thread: nice, slice | Read thread | p90 | p99 |
|---|---|---|---|
| No bursts, three runs | -10, default | 0.7 to 0.8 | 1.1 to 1.9 |
| -10, 1 ms, as before; three runs | -10, default | 3.8 to 4.2 | 6.4 to 6.6 |
| The same, yielding every 0.4 ms | -10, default | 3.2 | 6.0 |
| The same, sleeping 0.3 ms every 0.4 ms | -10, default | 2.3 | 4.4 |
| 0, 10 ms | -10, 0.1 ms | 2.3 | 4.1 |
| **0, 0.3 ms**; three runs | **-3, 0.1 ms** | 1.1 to 1.4 | 2.8 to 4.3 |

My tunnel had nice 0, and the real one has -10, so the real gain is probably smaller; it was not measured by itself. The price is that any other busy process now takes half of the loop's time.
A sampling script that ran for 1 to 2 s on all stores at once cost them their reader leases. Without `CAP_SYS_NICE`, and before Linux 6.12, only part of this takes effect.

## Batching one write

Five timers batched a write. The pace per peer and the deferral of acknowledgements are gone, and the client's flush follows the round that replies announce. The client's 2 ms remain for short or unknown rounds.
So does the log's 1 ms, without which [syncs doubled](write-path.md#options).

Twelve real stores that were each told they have one processor, on 4 CPUs of a busy machine, with 3,000 vectors/s and 6,400 rows/s from two writers. One run each, counted for 14 s. The new version had
spread frames, and differs from 0.1.0 in much else.

| Version | Rows per call | Frames/s: mean, busiest store | Write messages/s per store | CPUs of all stores | Write p99, ms |
|---|---:|---|---:|---:|---:|
| 0.1.0 | 2 | 629, 689 | 270 | 2.94 | 385 |
| 0.1.0 | 100 | 575, 618 | 58 | 2.51 | 322 |
| New | 2 | 115, 125 | 25 | 2.01 | 866 |
| New | 100 | 109, 119 | 12 | 1.90 | 596 |

## A slow node

A primary cannot tell a slow relay from a slow group, so nobody reports anybody else. Each node measures its direct links, and one that finds many of them late reports itself. `SlowStoreTest`, 18 stores, write p99 in ms:

| Fault | Before | First 5 s | Next 6 s |
|---|---|---|---|
| Its packets are delayed by 150 ms | 505 | 875 | 501 |
| A tenth of them is lost | 505 | 860 | 502 |
| Its syncs take 150 ms | 505 | 599 | 503 |

- The first version needed four late intervals to rule out a pause, and reported for 2 s after a delay had ended. A pause also makes the node's own timers late, which is the better test. Two intervals now suffice,
  and samples from a late loop count for nothing. A loop that stays late for 10 s is reported as a slow processor.
- The node was excluded after 3.3 s, and writes still had p99 803 ms from the fifth second on: the median duration, from which visibility times come, remembered the slow commits for 3 s more.
- In the model, a delay of 150 ms was named and excluded after 3.3 s. **Packet loss was not named**, and a disk of 20 IOPS was excluded only as a stall. Since then a third of the peers suffice instead of most, and a sync
  counts while it is outstanding. Only the simulator has tested those two changes.
- Not detected: one slow link between two healthy nodes, which costs the bypass timeout in every round; and whether an excluded node's disk has recovered.

`SaturatedLinkTest` found two older holes once its source ran on a worker and clients retried differently. A worker's job ignored the reduced size of entries, and a surge of replies was cut in steps of a fifth if one late sample had
arrived first (longest write 4.6 s).

## Not tried

- Stripes by bytes. They go by the primaries' rank, and in the model the busiest relay sent twice the median, 14 MB/s.
- Acknowledgements and notices through one member per group. It would save a third of the frames, but needs all stripes in step.
- A source with costly expressions needs one round for its worker and one for its entry. The worker could run continuously.
- Compressing entries, now that bytes have turned out to cost more than frames.
