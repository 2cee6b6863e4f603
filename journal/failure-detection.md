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
