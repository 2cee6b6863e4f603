# An evicted session resumes without a gap (open)

**Found by** a test that was written for an untried lead.

**Symptom.** A closed session with partition names of its own is evicted, while other writers keep the source current. If it returns beyond its old position, there is no gap.

**Cause.** Its inputs are removed with it, so it looks like a new writer, whose start is not a gap.

**Fix.** None. Keeping them would [fill the catalog](bug-closed-sessions-fill-catalog.md) again, as each job name has its own. A gap for every new name after an eviction would close the gate of every source with a name per job. Both were rejected by reasoning.

**Test.** `InputContinuityTest.evictedSessionThatResumesAfterItsOwnPositionLeavesAGap`, expected to fail.
