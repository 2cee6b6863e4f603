# Bug: passed-over-gap-expires-early

**Found by** an independent tester of the rollback gate.

**Symptom.** The gap for passed-over records was older than `max_staleness` when it appeared, so the rollback passed.

**Cause.** It was dated at the opening of the feeder's session.

**Fix.** Each missing range is dated by the checkpoint that reveals it.

**Test.** `InputContinuityTest.passedOverRecordsAreDatedWhenTheyAreMissed`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
