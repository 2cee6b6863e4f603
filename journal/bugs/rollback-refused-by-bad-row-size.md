# A rollback was sized by the rows that it removes

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A rollback to a version of 1 MiB was refused for 49 MiB, because the bad version had large rows.

**Cause.** The estimate multiplied the archive's row count by the size of the served rows.

**Fix.** From cluster version 3 the seal records the replaced version's byte count. Only views that began later are still measured on the served rows.

**Test.** `MemoryAdmissionTest.rollbackIsNotSizedByTheRowsThatItRemoves`.

**Cost.** Versions that were archived before `cluster upgrade` keep the old estimate.
