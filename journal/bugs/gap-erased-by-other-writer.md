# Bug: gap-erased-by-other-writer

**Found by** an independent tester of the rollback gate.

**Symptom.** Two writers were down together. One resumed without positions, and its gap vanished when the other resumed with its own.

**Cause.** The gap was only a space in the shared interval list, which the other writer filled.

**Fix.** A silence is recorded in its own input.

**Test.** `InputContinuityTest.positionsOfOneWriterDoNotEndTheGapOfAnother`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
