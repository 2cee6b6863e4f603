# An evicted session resumes without a gap

**Found by** a test that was written for an untried lead.

**Symptom.** A closed session with partition names of its own is evicted, while other writers keep the source current. If it returns beyond its old position, there is no gap.

**Cause.** Its inputs are removed with it, so it looks like a new writer, whose start is not a gap.

**Fix.** An eviction keeps three numbers: a hash of the name, the least proven time and the least position. The name's next first checkpoint recreates its inputs from them, and the usual rules apply. Keeping the inputs would [fill the catalog](closed-sessions-fill-catalog.md) again.

**Test.** `InputContinuityTest.evictedSessionThatResumesAfterItsOwnPositionLeavesAGap`, `evictedSessionThatStatesNoStartLeavesAGapUntilItReplaysItsOutage` and `evictedSessionThatResumesWithoutPositionsLeavesAGap`.

**Cost.** A writer that returns after more than `max_lag` has a gap unless its first checkpoint starts at or before that position, even if it kept its positions itself. A generation remembers the last 4,096 evicted writers. No bounded record can tell all of an unbounded set of names from new ones.
