# A Kafka delete in the millisecond of its row was lost

**Found by** an independent tester of the Kafka connector.

**Symptom.** A producer sent a row dated in microseconds, and then a record without a value. 198 of 200 deleted keys stayed served.

**Cause.** The delete was dated at the record's timestamp, which is cut to milliseconds, and so before the row.

**Fix.** `DeleteOrderTracker` remembers the newest row of recent keys, in 16 MiB, if its time is no whole millisecond. A delete of that millisecond
takes the row's event time, and wins by its later offset. If such a row may have been evicted, or was read by an earlier process, the delete takes the
millisecond's last microsecond, and so do the rows that follow it in that millisecond. The checkpoint holds the greatest such event time, and a
resumed node reads the last 1,000 offsets again to learn of recent deletes. A topic with whole milliseconds is not affected.

The fallback to the last microsecond deleted live rows, and [was replaced](added-column-replay-deletes-live-rows.md) by a lookup in the store.

**Test.** `DeleteOrderTrackerTest`, `KafkaRecordLossEndToEndTest.offsetOrdersADeleteWithinItsMillisecondAcrossARestartAndRemovedRecords`.

**Cost.** A map operation for each row, which was not measured. In the fallback, a row's event time rises by under 1 ms. One case is left, and is new:
a row that is dated within the millisecond of a rounded delete loses to it if that delete was evicted too. That needs two evictions or restarts among
three records of one key and millisecond.

| Alternative | Why not |
|---|---|
| Always date the delete at the end of its millisecond | It loses the row of a delete and insert, which is how many producers send an update |
| Cut all event times to milliseconds | It changes stored times, and the order of rows |
| Read the stored row's time | A writer's token cannot read one key, and stores of 0.2.0 would not know a new request |
| A delete that the store compares by milliseconds | The order of rows is then not transitive, so writes no longer commute |

[One rule](../kafka-ordering.md#deletes-within-a-millisecond) has since replaced this fix, and `PartitionOrderTest` its unit tests.
