# A Kafka delete superseded the next row of its millisecond

**Found by** an independent tester of the gate's fixes.

**Symptom.** A row with its own `_created_time` followed the delete of its key within a millisecond, and was lost without any fault. 0.2.0 loses it too.

**Cause.** Earlier records of that millisecond raise the delete's created time by a microsecond each, but not the row's own.

**Fix.** The node remembers every delete, and raises the later rows of its key and event time above it, in offset order. It does not know that created time after a restart whose checkpoint lies between the delete and the row.

**Test.** `RecordDecoderTest.lastRowSupersedesADeleteWhoseCreatedTimeWasRaised`.

**Cost.** Deletes take entries of the node's bounded cache.

[One rule](../kafka-ordering.md#deletes-within-a-millisecond) has since replaced this fix, and `PartitionOrderTest` its unit tests.
