# The deletes of a restated snapshot with other entities are not missed

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** Two generations have different entities. A replace load of one deletes rows, with an as-of time that is not later than the other's. The other's gate stays open.

**Cause.** Their keys cannot be compared, so only as-of times are.

**Fix.** Each generation has a logical clock. A replace load raises it to that of the generations with other entities, and by at least one if it deletes rows and its as-of time has not advanced. Such a load makes the others lag until they reach its round. A job that loads both in turn gives both the same round. A data rollback restores the clock.

**Test.** `DataVersionContinuityTest.deletesOfARestatedSnapshotWithOtherEntitiesAreMissed` and `generationWithOtherEntitiesLagsExactlyWhileItLacksARestatedExport`.

**Cost.** A repair of one generation that deletes rows needs a reload of the other. Their keys still cannot be compared, so a reload of each counts as the same export, whatever its files.
