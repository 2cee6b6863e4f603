# A suspended reference clock made reads go back in time

**Found by** an independent tester of the core.

**Symptom.** After the machine of a registry follower and a store node had been suspended for 0.7 s, thousands of reads returned an older row than the read before, until the write was acknowledged.

**Cause.** The reference clock stood still, so the running nodes' lower bounds were too high, and they applied scheduled entries early. A node that had been suspended too, or had started later, had right bounds and still served the stored rows. The fix of [suspended-machine-keeps-lease](suspended-machine-keeps-lease.md) covered the suspension of a reader, but not of the reference.

**Fix.** The reference's id includes the suspended time, so it is a new clock after a suspension, as after a restart. Also, a sample below the lower bound replaces it, which ends the error at the next query if the suspension was not noticed. Half of the simulator's pauses now stop the monotonic clock, except on the host with the wrong wall clock: in seed 100001749 that clock stepped back during a suspension, so that neither clock showed it, and the node served an old row. The guarantees exclude that case.

**Test.** `ReferenceSuspensionTest` had 164 outdated reads before the fix. `ReferenceIntervalTest.sampleReplacesTheLowerBoundThatItContradicts`.

**Cost.** A forward step of a registry node's wall clock changes the reference too. A node without samples of the earlier one treats the entry in flight as pending.
