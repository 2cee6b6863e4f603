# After a restart, a Kafka delete removed the row that followed it

**Found by** an independent tester of the Kafka connector.

**Symptom.** A producer deleted a key and wrote it again within one millisecond, with its own `_created_time`. Another producer's clock was ahead. After a restart of the node the key was `NOT_FOUND`.

**Cause.** The fix of `added-column-replay-deletes-live-rows` takes a stored row with a lower created time for an earlier one. The partition's base raises the delete's created time, but not a row's own.

**Fix.** A delete is not repeated at the time of a row that follows it in its batch. If a replay reads that row only in a later batch, the row gets a created time above the delete's. Never reordering such topics was rejected, as it loses the deletes of earlier rows instead.

**Test.** `RecordDecoderTest.deleteIsNotRepeatedAtTheTimeOfALaterRowOfItsBatch` and `replayedRowOfALaterBatchSupersedesTheDeleteThatTookItsTime`.

**Cost.** One lookup in a mostly empty set for each row, not measured. In the replay, the key is `NOT_FOUND` between the two batches, and stays so if the node checkpoints and stops exactly there.

[One rule](../kafka-ordering.md#deletes-within-a-millisecond) has since replaced this fix, and `PartitionOrderTest` its unit tests.
