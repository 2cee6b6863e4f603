# A rollback dropped rows that a longer retention had kept

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** Rows that had expired but were not yet swept were served after the retention was lengthened. A bad load and its rollback removed them.

**Cause.** `VersionMerge` applied the generation's floor to every archive, also to a version that was served after the change.

**Fix.** A rollback applies only the floor of each archived version.

**Test.** `SweeperTest.rollbackRestoresARowThatWasServedAfterTheRetentionWasLengthened`. The history checker no longer lets a written row vanish under a retention that has been replaced.

**Cost.** None.
