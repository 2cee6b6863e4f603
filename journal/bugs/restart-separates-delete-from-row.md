# A restart between a Kafka delete and its row loses the row

**Found by** a review of [the fix of the same loss without a restart](busy-partition-delete-supersedes-reinsert.md).

**Symptom.** A row with its own `_created_time` is not raised above the delete of its millisecond if a checkpoint and a restart lie between them. It was not run against a broker.

**Cause.** A reread record has no created time, and compaction may have removed the delete.

**Fix.** [A row that follows a delete takes the time of its own offset](../kafka-ordering.md#deletes-within-a-millisecond), so it needs only to know of the delete. The reread records tell that, or else the stored tombstone.

**Test.** `PartitionOrderTest`, and `KafkaRecordLossEndToEndTest.offsetOrdersADeleteAndRowsWithCreatedTimesThatOnlyTheStoreHas`.

**Cost.** One lookup for each row whose own created time precedes a delete that the node no longer remembers. In a replay of such a topic, that is nearly every row.
