# A log that was truncated and grew again during an outage was not noticed

**Found by** the developers, who had listed it as a limit. An independent tester reproduced it.

**Symptom.** 50 records were never read, without a gap.

**Cause.** Checkpoints held no leader epoch.

**Fix.** A `CheckpointMarker` holds the leader epoch of the last record. A resumed node reads the offsets before its position again, and a later epoch
among them is a truncation.

**Test.** `PartitionCursorTest.recordOfALaterLeaderEpochBeforeTheCheckpointShowsATruncation`. No test in the project runs an unclean election.

**Cost.** Up to 1,000 more records per partition are read at each start.
