# Bug: passed-over-replay-erases-old-gap

**Found by** an independent tester of the rollback gate.

**Symptom.** A new generation's node passed over a record that the old generation had missed, and the old gap vanished.

**Cause.** The feeder's first watermark covered all the time since its oldest record.

**Fix.** Only delivery ends a missing range, and a new input does not cover the time before its first checkpoint after another stream.

**Test.** `InputContinuityTest.replayThatPassesOverAMissedRecordKeepsTheGap`, `backlogOfANewInputDoesNotEndTheSilenceOfPushes`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
