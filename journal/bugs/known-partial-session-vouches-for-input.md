# A session that resumed one of two partitions kept the gate open

**Found by** the list of known limits, reproduced by an independent test.

**Symptom.** The rollback passed, and the other partition's keys kept their old values.

**Cause.** Each checkpoint extended the whole input.

**Fix.** A writer remembers the saved partitions that its session has not named. After `max_lag` they fail rule 3, unless another current writer names them. Holding the watermark back was rejected: it would make the served aggregates of a job that omits idle partitions `STALE`. A writer with a resume state, such as an ingest node, is not checked, and a partition that no checkpoint ever named cannot be noticed.

**Test.** `UnprovedProgressTest.restartedJobDoesNotVouch*` and `rescalingMayHandAPartitionToAnotherWriter`.

**Cost.** A job must name an idle partition once after a restart. Two new stored fields.
