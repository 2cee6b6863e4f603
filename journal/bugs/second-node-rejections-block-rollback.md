# Bug: second-node-rejections-block-rollback

**Found by** an independent tester of added columns. The script was lost, so the tests reproduce it from its description.

**Symptom.** Records that only an added column's node rejected gave the old generation a gap, although its own node had delivered them. Release 0.2.0 had no such gap.

**Cause.** A node reports sustained rejection back to its first rejected record, which it has checkpointed already. That retraction removed the positions from every fed generation, whoever else had delivered them.

**Fix.** Each input keeps the range that each writer has delivered since its last loss. A retraction spares the ranges of the other writers.

**Test.** `InputContinuityTest.rejectionsOfTheSecondNodeAreAGapOnlyWhereTheFirstHasNotDelivered`, `recordsThatBothNodesRejectAreAGap`, `ContinuityOracleTest.faultsOfTheNodesOfAddedColumnsLeaveTheFirstGenerationsGateOpen`.

**Cost.** One more range per writer, partition and fed generation in snapshots and backups.
