# A resumed client backdates created times (open)

**Found by** an independent tester of the core.

**Symptom.** Just after a suspension of 4 s, a gateway's write lost to one of equal event time that another gateway had acknowledged 2 s earlier, in 5 of 5 tries.

**Cause.** Until the next reply to a ping, the client takes the suspension for a step of its wall clock, and uses its outdated estimate of cluster time.

**Fix.** None was built. Trusting the wall clock would date all later rows ahead after a real step. The write must wait for a new reply, but `reserveCreatedTime` is synchronous.

**Test.** `CreatedTimeTest.suspensionDoesNotDateRowsInThePast` is expected to fail.

**Cost.** None.
