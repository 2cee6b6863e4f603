# A delete misses a row from before a checkpoint of 0.2.0 (open)

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** A new record without a value does not delete a row of its millisecond that 0.2.0 saved over 1,000 offsets before its checkpoint, if that row has microseconds or a later `_created_time`.

**Cause.** That checkpoint has no bound on event times, and its base omits the rows' created times.

**Fix.** None was attempted, for lack of time. Both could start at the present for such a checkpoint.

**Test.** `PartitionOrderTest.deleteSupersedesARowBeforeACheckpointWithoutMarkers`, expected to fail.
