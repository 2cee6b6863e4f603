# A replay did not end the gap of an evicted input

**Found by** the oracle of [the check of late starts](first-stream-starts-after-snapshot.md), which accepts the refusal.

**Symptom.** A session skips positions, closes and is evicted. It returns and delivers them, but the gap stays, although its message says that a delivery ends it.

**Cause.** An eviction kept a missing range only as a period with a reason.

**Fix.** The inputs of an evicted writer with missing positions stay, as Kafka partitions do, up to 256 in a generation. Beyond that, and for the late start of an evicted input, only a snapshot ends the gap, and its message names no other remedy.

**Test.** `InputContinuityTest.evictedSessionThatReplaysItsSkippedPositionsEndsTheirGap` and `gapOfAForgottenInputNamesOnlyTheSnapshotAsItsRemedy`.

**Failed attempt.** Keeping only the ranges that no snapshot had ended failed the oracle's seed 975, where a data rollback brought one back.
