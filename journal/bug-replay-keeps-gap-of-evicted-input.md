# A replay does not end the gap of an evicted input (open)

**Found by** the oracle of [the check of late starts](bug-first-stream-starts-after-snapshot.md), which accepts the refusal.

**Symptom.** A session skips positions, closes and is evicted. It returns and delivers them, but the gap stays, although its message says that a delivery ends it.

**Cause.** An eviction keeps a missing range only as a period with a reason.

**Why it is open.** [An evicted writer's record](bug-evicted-session-resumes-without-gap.md) has no partition names, so the replay of one partition would end another's gap. A fix needs a bounded list of such ranges, and was not tried. A replace load ends the gap.

**Test.** `InputContinuityTest.evictedSessionThatReplaysItsSkippedPositionsEndsTheirGap`, expected to fail.
