# A delete that compaction removed before it was read made no gap

**Found by** the developers, who had listed it as a limit. An independent tester reproduced it.

**Symptom.** After an outage of the node beyond `delete.retention.ms`, the deleted row was served, and a rollback passed.

**Cause.** Only a position outside the log counted as a loss.

**Fix.** Missing offsets of a compacted topic are reported as skipped, unless a sample of the end offsets, the watermark or the previous record's
timestamp shows that they are younger than `delete.retention.ms`. A new writer's backlog is exempt for that long after its first start, up to the
position of the source's other writers. A `CheckpointMarker` keeps that time across restarts. It is encoded as a negative created-time base, because
registry nodes of 0.2.0 refuse a new field.

**Test.** `KafkaRecordLossEndToEndTest.deleteThatCompactionRemovedAfterTheCheckpointIsAGap`,
`PartitionCursorTest.backlogNeedsNoDeleteCheckUntilTheFirstStartIsOlderThanTheDeleteRetention`.

**Cost.** A consumer cannot tell a removed delete from a removed row or a transaction marker, so any of them is a gap after such an outage, and needs
a replace load.
