# A resumed store node made clients backdate their writes

**Found by** an independent tester of the clients' clocks.

**Symptom.** After one store node was suspended for 0.8 s, a write through one gateway lost to an earlier acknowledged write of the same event time through another, in 6 of 30 suspensions.

**Cause.** The node's replies to pings omitted the suspension from cluster time until its next lease grant, and clients preferred that time to their own wall clocks.

**Fix.** After a suspension, or a forward step of its wall clock, of over 250 ms, a node answers a ping only once a later lease request is granted.

**Test.** `MachineSuspensionTest.resumedStoreDoesNotSetAClientsClockBack`.

**Cost.** Such a ping waits for a round trip to the registry, and can fail during an election.
