# Deciding that a store node has failed

## Problem

Writes must resume within 5 s of a kill, and the fence time takes 3.1 s of that. A short timeout evicts healthy nodes whenever the
leader or a shared machine stalls.

## Choices

- Silence is counted on a clock that advances by at most 100 ms per tick, and not at all while the leader's commits are stalled. One
  mechanism covers a paused leader, a slow registry disk and a leader that has lost its followers.
- The first draft of the rules dropped a failed node from `durable` whenever a majority remained. After a total outage that leaves
  two of three voters in `durable`, and the shard then waits for those two even if another pair is back with intact disks. So
  `durable` shrinks only if a primary and an intact majority remain, and nodes that fail together are reported in one command.
- A new process is registered only after its predecessor is marked failed. This sends restarts through the same grouping, and a
  duplicate node id cannot displace a running node.
- The wait for `departing` is measured from when each registry node applied the epoch, on followers too. Restarting it at a new leader
  would be equally safe and up to 3.1 s slower.

## Wrong guesses, both caught by tests on virtual time

- "Raise the timeout while more than a third of the nodes are quiet" evicted the last nodes to resume after a shared stall of 2 s,
  because by then they were fewer than a third. The raised timeout now outlasts its cause by 0.5 s.
- A closed connection timed out after 0.4 s, before nodes that fell silent at the same instant counted as quiet at 0.5 s, so `durable`
  shrank onto two dead replicas. Grouping now also waits for nodes that are 0.1 s late with one heartbeat.

## On real processes

Three registry nodes and three or six store nodes on 8 cores of a shared 32-core machine, with about 800 writes/s and 1,300 reads/s
from one client. Each write was read back, and no read was wrong. "Failed reads" counts rows that were not being written.

| Fault | Runs | Longest write | Failed reads |
|---|---|---|---|
| `kill -9` of the registry leader | 3 | 54 ms | 0 |
| `SIGSTOP` of the leader for 6 s | 2 | 65 ms | 0 |
| Leader killed and its directory deleted | 2 | 36 ms | 0 |
| `kill -9` of a store node | 4 | 3.61 to 3.68 s | 0 |
| `SIGSTOP` of a store node | 1 | 4.05 s | 0 |
| Leader and a store node killed together | 1 | 6.03 s | 0 |
| Everything killed; one registry and one store directory deleted | 1 | 13.0 s, with process start | 40 |
| `SIGSTOP` of the leader for 65 s; it then voted again | 1 | 8.3 s | 8 |

The failures of the last run came 12 s after a successor had taken over, while the machine ran out of memory under another job and
both running registry nodes logged host pauses. No store node was evicted.

Those runs had the single 3 s lease, and the double kill missed 5 s: the election, the 2 s in which nodes find the new leader and the
fence time add up. With the [reader lease](reader-lease.md), on three store nodes and again with no wrong read:

| Fault | Runs | Longest write | Failed reads |
|---|---|---|---|
| `kill -9` or `SIGSTOP` of the registry leader | 5 | 29 ms | 0 |
| `kill -9` of a store node | 1 | 1.26 s | 0 |
| `SIGSTOP` of a store node | 1 | 1.46 s | 0 |
| Leader and a store node killed together | 1 | 3.10 s | 0 |
| Everything killed; one registry and one store directory deleted | 1 | 7.8 s, with process start | 28 |

The reader lease first counted majorities over each node's configured addresses. After growth from one voter to three, the first node
would have granted alone while the other two fenced without it. A node now takes neither role while its list differs from the log's voters.

Each registry node used 8 to 14% of a core in the second minute after its start, JIT compilation included, at ten barriers a second.

## The last replica

Every failed reader used to leave `readers`. If two replicas of a shard were killed and the third was cut off for a while, the third returned as no reader. Cold recovery
needs a majority, so the shard waited for an operator, although that process had never restarted and every commit had waited for it. `LastReplicaTest`
shows it in the simulator: 12 shards stayed unavailable in each of its four cases.

| Option | Verdict |
|---|---|
| Let cold recovery trust one process that never restarted | Needs a record of which incarnation was complete, so a new roster format |
| Never evict the last reader | Fails if the survivor is cut off first and the second replica is killed afterwards |
| Keep a failed reader for as long as it stays in `durable` | Chosen. Commits wait for it anyway, so it costs no availability. |

The fast fence assumes that a process marked failed reads nothing, so such a reader serves nothing until it is live again. A restart still removes it.

## Evictions under load

On 480 overloaded stores the registry evicted about one healthy store a second. Each node beyond three that failed and returned within a minute now adds 0.5 s to the
timeouts for silence and stalls, up to 2 s. The cost: for a minute after a zone returns, a silent failure stalls writes up to 2 s longer. This is no cure. In an overload of 48
stores there were still 30 evictions in 90 s.

## Congestion

The overload of 48 stores was reproduced on 15 with 2 cores, 900 clients and a cap of 12 Mbit/s per store. Each version ran once: 60 s at 45,000 vectors/s, then 30 s at 6,000, with
2,000 rows/s throughout. Pairs are the two halves of the overload. The later versions also have the witnessed commit.

| Version | Evictions | Answered vectors/s | Saved rows/s | Messages per answer | Afterwards |
|---|---:|---|---|---|---|
| fe7cf5d | 68 | 1,600; 2,700 | 0; 0 | 77; 25 | 36% of the reads, no writes |
| Changes 1 to 8 | 7 | 12,000; 15,500 | 107; 7 | 1.8; 1.8 | Everything |
| Changes 1 to 9 | 7 | 9,200; 18,300 | 133; 2,047 | 1.2; 1.2 | Everything |

I expected the detector to be the defect. It was one of several loops that each turned delay into more traffic. Only change 9 was measured by itself on machines.

| | Cause | Change | Evidence by itself |
|---|---|---|---|
| 1 | Any stall report led to an exclusion, up to a third of the nodes at a time. | Widespread reports count only after 10 s or more. | `CongestionTest`: a stall of all links evicted 12 of 24 nodes, now none |
| 2 | Timeouts rose only after four evictions. | They rise when delays end by themselves in several zones. | The same class: late heartbeats evicted 6, now none |
| 3 | A client's limit was at least 16 reads, which a quiet client never reaches, and cuts that did not help at once were undone. | The limit halves down to 1, and is kept while no replies arrive. | `OverloadTest`, 100 clients at twice the capacity: no read succeeded, then 99% of the capacity |
| 4 | Every client earned 20 hedges a second, whatever its rate. | Only retries get those, and a congested client pays for no hedge. | None |
| 5 | Every client probed every suspect node 2 to 10 times a second, and changed its home after a ping of 1 s. | Probes back off to 4 s; a congested client keeps its home. | None |
| 6 | Each rejection of a queued probe made the primary resend its entries, up to 512 KiB. | Resends back off. | `PrimaryTrafficTest`: one resend for 20 rejections |
| 7 | A busy loop accepted about 120 connections a second. Its backlog of 4,096 overflowed, and clients give up after 3 s. | It accepts the whole backlog in a pass. | On 24 stores with 1 core, 7.5% of the reads failed for 3 minutes at any rate. Not run again, and no test. |
| 8 | Each joining cache was a roster change, encoded again for each client. | Caches share a change, and clients a frame. | See below |
| 9 | One read in flight per client still saturated some stores, and pending hot keys all went to their primaries. | A shedding client paces its calls, cuts at a sixteenth of slow replies, counts stalled commits, and leaves pending keys with their readers. | The table above |

Wrong guesses:

- "A congested link makes progress, so its report never lasts 10 s." With 5,000 rows/s under caps of 8 and 4 Mbit/s, the links stayed full after the clients had shed nearly all reads. There
  were 30 evictions, against 46 before, and under 10% of the reads succeeded. The required age now grows with each exclusion. That case was not run again, and nothing sheds writes.
- Lifting the limit at the first timely interval made 100 clients oscillate, with latencies of 1.1 s. It now lasts for a timeout after the last cut.
- A delay between calls of up to 500 ms that fell by an eighth still shed 9% of the reads 2 s after the overload.

Five of the remaining seven evictions were for silence or a closed connection. Heartbeats share the saturated link, and after 3 s the node's lease has ended anyway.
[Overload](overload.md) continues this, replaces most of change 9, and found that change 7 had no effect on epoll.

### A zone returns

Five of the 15 stores were cut off for 20 s at 15,000 vectors/s. **The failed reads of the large run did not reproduce**, but the return was again worse than the loss.

| Version | p99 of the loss's 5 s window | Of the return's | Roster proposals, about |
|---|---:|---:|---:|
| fe7cf5d | 29 ms | 339 ms | 450 |
| With change 8 | 32 ms | 233 ms | 375 |
| Also change 6, and 2,000 instead of 5,000 rows/s | 20 ms | 271 ms | 375 |

That gain is within the noise. A loss is one update to each client. A return changes each of the 120 shards about three times, and doubled the bytes that the stores sent in that window, while
900 clients connected to each returning store. Which of these sets the tail is not established. Not tried: updates that name only the changed readers, and returning the nodes one at a time.

## A returning node looked like congestion

In a series of faults, isolating a store stalled writes for 3.25 s, against 1.3 s before the congestion rules. Three isolations in a row on `small.yaml` gave
1.2, 1.4 and 1.3 s at fe7cf5d, and 1.4, 3.0 and 3.1 s with the rules. An isolated primary suspects all its peers, and withdraws those reports just after it is live
again, which counted as a delay of each peer. Withdrawals in a node's first 3 s after its return are now ignored, and the same series gave 1.3, 1.1 and 1.1 s.
