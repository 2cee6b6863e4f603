# Bug: heartbeat-after-restart-hides-gap

**Found by** an independent tester of the rollback gate.

**Symptom.** A heartbeat that repeated the previous session's watermark hid an outage of a writer without positions.

**Cause.** The next checkpoint continued that heartbeat, and covered all the time since the old watermark.

**Fix.** A silence ends at the time of the checkpoint, whatever its watermark.

**Test.** `InputContinuityTest.repeatedWatermarkAfterARestartDoesNotHideTheOutage`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
