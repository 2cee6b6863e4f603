# A running ingest node missed a log truncation

**Found by** an independent tester of the Kafka connector.

**Symptom.** After an unclean election, 50 of 100 acknowledged records were never read, without a gap.

**Cause.** A seek turns off the consumer's detection until its next record, and every added partition made all partitions seek. After an out-of-range
error the position was compared with a later end offset.

**Fix.** Only the affected partition seeks, and it starts before its position, which gives the consumer an epoch. A refused offset that is not below
the log's start is a truncation.

**Test.** `PartitionCursorTest.recordOfALaterLeaderEpochBeforeTheCheckpointShowsATruncation`. No test in the project runs an unclean election.

**Cost.** See [the stopped node](known-truncation-while-node-is-down.md).
