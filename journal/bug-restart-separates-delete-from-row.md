# A restart between a Kafka delete and its row loses the row (open)

**Found by** a review of [the fix of the same loss without a restart](bug-busy-partition-delete-supersedes-reinsert.md).

**Symptom.** A row with its own `_created_time` is not raised above the delete of its millisecond if a checkpoint and a restart lie between them. It was not run against a broker.

**Cause.** A reread record has no created time, and compaction may have removed the delete.

**Fix.** None yet. The checkpoint's base bounds that time, which covers a delete that is still in the log.

**Test.** `RecordDecoderTest.rowSupersedesADeleteThatAnEarlierProcessSaved` is expected to fail.

**Cost.** None.
