# The node of an added column deleted live rows from the old generation

**Found by** an independent tester of the Kafka connector's fixes, before the release of 0.3.0.

**Symptom.** A producer sent updates as a delete and a row within one millisecond. The second node replayed the deletes, passed over the rows, and the
old generation lost those keys.

**Cause.** The first fix of `delete-in-same-millisecond-is-lost` dated a delete at the end of its millisecond if the node's cache lacked the key, and
relied on the same node to raise the following row too. So a delete's time depended on a cache, and a replay could exceed the original.

**Fix.** A delete never takes a time that no earlier row has. If the cache may have evicted that row, the node saves the delete, reads the stored
row's times with the new request `ReadStoredTimes`, and saves the delete again at the row's event time if that lies in its millisecond and the row was
created before it. Skipping the rounding only while records are passed over was rejected, as rejected records and
corrections had the same fault.

**Test.** `KafkaRecordLossEndToEndTest.deleteAfterARestartKeepsALaterRowOfItsMillisecond`.
`offsetOrdersADeleteWithinItsMillisecondAcrossARestartAndRemovedRecords` is unchanged. The test of the rounding in `DeleteOrderTrackerTest` was
replaced, because it asserted the fault.

**Cost.** One read for each such delete, and its batch waits for the earlier writes; not measured. The lookup needs cluster version 3, and before that
such a delete is lost as in 0.2.0. Rows with their own `_created_time` are ordered against it by that time, as for equal event times.

[One rule](../kafka-ordering.md#deletes-within-a-millisecond) has since replaced this fix, and `PartitionOrderTest` its unit tests.
