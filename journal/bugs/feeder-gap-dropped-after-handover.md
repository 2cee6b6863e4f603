# Bug: feeder-gap-dropped-after-handover

**Found by** an independent tester of the rollback gate.

**Symptom.** Positions that a feeder skipped within `max_lag` of the old writer's stop gave the old generation no gap.

**Cause.** The gap was discarded for good if the old writer still looked alive.

**Fix.** The range is missing in each fed generation until some writer delivers it.

**Test.** `InputContinuityTest.feederSkipIsAGapUntilTheOldWriterDeliversTheRange`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
