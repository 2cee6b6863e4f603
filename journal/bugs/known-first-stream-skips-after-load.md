# Bug: known-first-stream-skips-after-load

**Found by** a review of the design.

**Symptom.** A first node with `--start-from` skipped records after a load, and the promotion passed.

**Cause.** A first checkpoint with positions covered the time since the last load.

**Fix.** It does so only if no start position is above 0. Otherwise it covers the time from its first watermark on.

**Test.** `InputContinuityTest.firstStreamThatStartsLateDoesNotCoverTheTimeSinceALoad`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
