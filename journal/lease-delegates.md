# Reads without the registry: lease delegates

This replaces the registry's witnesses of [reader-lease](reader-lease.md).

## Problem

Every read failed 1.2 s after the registry lost its majority. Restarting a second of three registry nodes failed all reads for 32 s.

P5 counts from the acknowledgement of a change. So a second quorum may extend leases, if every acknowledgement and every fence passes through it. The price is
a choice that no design avoids: a registry that hears nothing from that quorum cannot tell whether it is dead, or cut off and still serving.

## Options

| Option | Result |
|---|---|
| A majority of 3 or 5 delegates extends leases, and a majority confirms epochs (the first plan) | Not built. If two of three store nodes lose their disks, 0.3.0 rebuilds them from the third. Here all failovers would wait for an operator. |
| The same, but delegates serve for at most a fixed time | Not built. That time bounds both the outage that is survived and the stall after a loss, so no value suits both. |
| All delegates extend leases, and any one confirms | Not built. One store node's death during an outage would fail all reads. |
| That rule until a full quorum has *pledged*, and the majority rule afterwards | Built. Each fault alone is survived without an operator. |

With the last option, only the order of two faults matters. An operator is needed if most delegates are lost for good during an outage of the registry, or if nearly all are lost.
Reads fail, as in 0.3.0, if one of up to four delegates fails before the pledges. The full quorum of five delegates is four, so that one may fail together with the registry.

## Changes to the first plan

| Plan | Built | Reason |
|---|---|---|
| A change of delegates needs majorities of the old and the new set | Only the old set confirms | Any process can answer "I know no later epoch" without having been told that it is a delegate. |
| A delegate with a later epoch grants nothing | It extends the reader lease, unless the requester missed a change of its own node | Otherwise a node that downloads a large change would refuse reads after 1.2 s, where it had 3 s. |
| Nodes fetch changes from delegates | Delegates also fetch from a node | It may be the only one that got the last change. |
| The leader fails silent nodes as before | Not while it hears no store node | It would evict every node in a cut, and reads would fail when the cut ends. |
| Fence timers | One fenced epoch | Departing readers, reshards, writer sessions and readmissions each had a timer from the commit. |
| | Expiry pauses without the registry | A node could remove tombstones for minutes under a retention that the registry has lengthened. |
| A reference clock on a store node | Not built | Without the registry no entry has a visibility time, so rows in flight are read from the primary. |
| | Delegates keep the admitted manifests | A gateway has only a manifest's id. In the image, every node would hold them, and each rollout would carry them. |

A successor with the same disk id proves that a delegate has ended. One at the same address does not, because a DNS name can move to another machine.

**A wrong guess.** I expected that the rule for unpledged delegates would cover the existing tests. In 20 of them every remaining store node is lost, and `shard recover` then waited forever.
It now counts as the statement that the shard's failed voters have stopped. A process that was paused for a lease time tries the registry for 1.2 s before it asks the delegates, in case it was one of them. That narrows the risk, and proves nothing.

## The model

`DelegateModel` has up to seven nodes, arbitrary changes and terms, partitions, one-way cuts, delays of up to two lease times, and successors that run beside their predecessors.
It passed 20,000 seeds before any code was written, and 10,000 with the two rules that were added later. Each of its mutations breaks a lease, most within 10 seeds.
`PLEDGES_COVER_OLDER_EPOCHS` needed 934 seeds, and also needs the pledges to spread by another path: a grant that covers an epoch never reports an activation after it.

## Cost

- A reply to a change waits one round trip to the delegates, to which the leader pushes deltas of up to 256 KiB.
- A failure or return of a delegate, and an election, add one epoch.
- Each node keeps up to five more connections. In an outage it sends 4 or 5 queries a second to each delegate, so a delegate of 240 nodes answers about 1,200 a second on its node loop. That was not measured.

## Results

`dense.yaml` at 250,000 vectors/s and 100,000 rows/s, with six store nodes and without rollouts, on an otherwise idle machine with 32 cores. Each run took 60 s, with the fault in its last 40 s, and ran once.

| Fault | Worst-window read p99 | Reads that succeeded | Write p99 |
|---|---|---|---|
| None | 3.06 ms | 100.0000% | 23 ms |
| `kill_registry` | 1.97 ms | 100.0000% | 29 ms |
| `pause_registry` | 1.70 ms | 100.0000% | 22 ms |
| `isolate_registry` | 2.64 ms | 100.0000% | 28 ms |

Ten minutes without a registry ran only with `small.yaml` at 3,000 vectors/s, on a machine with a load average of up to 78. Every read succeeded, none was wrong, and the longest write took 490 ms.
Window p99 was 11 to 526 ms before the kill and 4 to 51 ms after it, so that run says nothing about latency.
At 15c9f30b, `small.yaml` at 5,000 vectors/s ran for ten minutes with each of the three faults, at a load average of about 60. No measured read failed, none was wrong, and the longest write took 2.0 s. The worst windows had p99 of 65 to 207 ms.

`genlock verify` with the three outages, partitions, kills and isolations found no violation in two runs, of 558,756 and 662,716 calls. No read or write failed in any outage that ran alone.
The first run, on the overloaded machine, **failed** for 8 reads that timed out in the 12 s after an isolated store node had returned. Two elections without a fault followed, so I suspect starvation, and did not prove it.
The second, on the idle machine, passed. The failure of a store node stalled writes for 1.3 s there, as before.

The simulator passed 210 seeds with its new outages and partitions into three groups. Of 200 more at 685f26b6, none had a wrong answer, and two failed a liveness check.
In seed 2058, delayed shards without a delayed replica answered in 0.6 s under valid leases, and the client shed reads. Seed 2119 reports an evaluation without an event time, and was not traced.

Nine regression scripts of leases, elections and recovery passed. `no-election-after-healed-cut` was stopped after 300 s, before its verdict.

## Changed tests

| Test | Change |
|---|---|
| `WitnessTest`, and one case each of the store's `LeaseTest` and `FailureDetectionTest` | Deleted with the witnesses. `DelegateTest`, `DelegateRoundTest` and `EpochFenceTest` have the corresponding rules. |
| Two expected failures in the client's `RevocationTest` | Deleted. Their fake nodes refuse every renewal without a registry, which real ones no longer do. `LeaseDelegateTest` has both cases with real nodes. |
| `ScenarioTest.nodeWithoutTheRegistryDoesNotClaimThatAGenerationIsAbsent` | Its sole store node is now a delegate, without which nothing is acknowledged, so `NOT_FOUND` is right. `LeaseDelegateTest` asserts the same of one and of two cut-off nodes of three. |
| `AlertEndToEndTest` | Killing the registry no longer fires `GenlockLeaseLost`. The test asserts that, and then kills two store nodes to fire it. |
| `ConsoleEndToEndTest` | It expects the banner of an unanswered registry instead of that of lost leases. |
