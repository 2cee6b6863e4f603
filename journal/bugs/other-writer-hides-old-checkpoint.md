# Another writer's marker hides a checkpoint of 0.2.0 (open)

**Found by** an independent tester of [the fix for old checkpoints](old-checkpoint-loses-delete.md).

**Symptom.** Of two nodes of one topic, the one that is upgraded second can still lose that delete.

**Cause.** A session gets the markers of all writers, and takes one at its own position for its own. At an idle partition, both writers have that position.

**Fix.** None was attempted, for lack of time. The registry could say which markers are the writer's own.

**Test.** `PartitionCursorTest.markerOfAnotherWriterHidesNoLegacyCheckpoint`, expected to fail.
