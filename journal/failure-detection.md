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
