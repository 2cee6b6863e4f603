# A Kafka row with its own created time survives the delete after it

**Found by** an independent tester of the Kafka connector.

**Symptom.** A row and its delete share a millisecond. The row stays served if its `_created_time` is after that millisecond, or if a row with a lower one lies between them. 0.2.0 does the same.

**Cause.** `DeleteOrderTracker.orderDelete` raises a delete only to the end of its millisecond, and remembers the last row of an event time instead of the winning one.

**Fix.** [A row's own created time raises the partition's base](../kafka-ordering.md#deletes-within-a-millisecond), so every later delete is created after it.

**Test.** `PartitionOrderTest`, and `KafkaRecordLossEndToEndTest.offsetOrdersADeleteAndRowsWithCreatedTimesThatOnlyTheStoreHas`.

**Cost.** A `_created_time` that is ahead raises the later records of its partition that have none, as a timestamp already did.
