# The deletes of a restated snapshot with other entities are not missed (open)

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** Two generations have different entities. A replace load of one deletes rows, with an as-of time that is not later than the other's. The other's gate stays open.

**Cause.** Their keys cannot be compared, so only as-of times are.

**Fix.** None. Counting every such load would close the gate of a job that loads both generations in turn; that was rejected by reasoning. A later `--as-of` avoids it.

**Test.** `DataVersionContinuityTest.deletesOfARestatedSnapshotWithOtherEntitiesAreMissed`, expected to fail.
