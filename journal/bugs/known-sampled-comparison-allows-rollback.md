# Bug: known-sampled-comparison-allows-rollback

**Found by** the developers, as a documented limit; a tester reproduced it.

**Symptom.** A rollback passed onto a generation of 300,000 rows that had missed two.

**Cause.** Each comparison read 512 rows per shard.

**Fix.** Every key is compared, and the gate opens only on a complete result.

**Test.** `TableComparisonTest.missedWriteToALargeTableIsFoundWithoutAnotherScan`, `newPrimaryIsIncompleteUntilItsScanHasFoundTheMissedRow`, `ProducerMoveContinuityTest.rollbackWaitsForTheScanAndIsUnavailableIfThatLastsTooLong`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
