# Windows were `PRESENT` without lost events that were dated ahead

**Found by** an independent test of the gate.

**Symptom.** After `shard recover`, a count returned as 0 while five lost events were inside its window.

**Cause.** The gap ended at the recovery, but windows select by event time.

**Fix.** Windows must pass an uncovered loss by the five minutes that an event may be dated ahead. Using the newest reported event was tried first, and failed the reproduction, whose events were lost before any report.

**Test.** `EventSourceTest.lossReachesTheEventsThatMayBeDatedAhead`.

**Cost.** Five more minutes of `INCOMPLETE`, unless a load or a declaration covers the loss.
