# A restore served a row whose delete compaction had removed

**Found by** an independent tester of backup and restore.

**Symptom.** The backup was older than the topic's `delete.retention.ms`. The resumed node ended the restore's gap, and the deleted row stayed.

**Cause.** As in [a long outage](known-compacted-delete-is-missed.md): the restored position was inside the log.

**Fix.** The restored checkpoint has the old watermark, so the same rule reports the missing offsets as a gap.

**Test.** `KafkaRecordLossEndToEndTest.deleteThatCompactionRemovedAfterTheCheckpointIsAGap`, which resumes from such a checkpoint.

**Cost.** After the restore of such a backup, a compacted topic's source needs a replace load.
