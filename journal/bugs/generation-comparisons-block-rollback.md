# Bug: generation-comparisons-block-rollback

**Found by** an independent tester of the rollback gate.

**Symptom.** With 8 sources of 50 generations, every status request outlasted its 2 s timeout, so rollbacks failed and `gc` retired nothing.

**Cause.** One request read 512 rows for each pair of generations and each shard before it was answered.

**Fix.** The scans run in the background, once. A request reads their results, after at most one short task of scanning.

**Test.** `ProducerMoveContinuityTest.oneStatusRequestDoesNotCompareEveryPairOfGenerations`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
