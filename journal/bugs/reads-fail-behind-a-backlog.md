# Bug: reads failed with "a shard has no reachable reader" while every node served

**Found by** the benchmark's warm-up, as the one-machine part of `reads-fail-while-a-large-cluster-warms-up`; see [the cost of 0.4.1](../cost-of-0.4.1.md).

**Symptom.** Up to 11,000 reads failed at once with `UNAVAILABLE`, far before their timeout.

**Cause.** A count of the failures by second, on six stores at 600,000 vectors/s, put all of them in the first two seconds. The cold load generator was then 220 to 420 ms behind, and the cold stores answered after 20 to 170 ms.
A node that is silent for 3 ms after a read is suspect, so at times all of a shard's readers were, and a new call had to wait for the next reply. Waiting calls may take only half of `maxReadsInFlight`,
so that an unavailable shard leaves capacity for the others. But `ReadDispatcher` compared *all* unfinished calls with that half. A client with 8,192 reads in its sockets therefore failed each call that would have waited a few milliseconds.
The message itself shows this path: a failure at the deadline begins with "the read did not finish".

**Fix.** `WaitingReads` counts the blocked calls, and only those are limited.

**Test.** `ReadRoutingTest.readsWaitForLateNodesWhileMostOfTheCapacityIsInFlight`, in virtual time: one client, whose nodes all answer after 40 ms. `readsOfAnUnavailableShardLeaveCapacityForOthers` guards the other direction.

**Cost.** None. A backlog beyond `maxReadsInFlight` still fails with `OVERLOADED`, and clients of 0.4.0 keep the defect.

**Not explained.** On 1,000 machines each client made under 100 reads a second, so it cannot have had 8,192 unfinished calls. Those failures have another cause, and stay open.
