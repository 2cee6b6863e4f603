# Bug: second-added-column-blocks-rollback

**Found by** an independent tester of the rollback gate.

**Symptom.** After a second added column, the first generation lagged for ever, although it received every record.

**Cause.** A feeder's start was compared only with the generation's own writers.

**Fix.** Delivered positions accumulate from all writers.

**Test.** `InputContinuityTest.chainOfAddedColumnsStaysContinuous`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
