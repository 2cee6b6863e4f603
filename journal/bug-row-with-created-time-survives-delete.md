# A Kafka row with its own created time survives the delete after it (open)

**Found by** an independent tester of the Kafka connector.

**Symptom.** A row and its delete share a millisecond. The row stays served if its `_created_time` is after that millisecond, or if a row with a lower one lies between them. 0.2.0 does the same.

**Cause.** `DeleteOrderTracker.orderDelete` raises a delete only to the end of its millisecond, and remembers the last row of an event time instead of the winning one.

**Fix.** None was attempted, for lack of time. Without the limit, a replayed delete could supersede a push of that event time.

**Test.** `RecordDecoderTest.deleteSupersedesARowThatWasCreatedAfterItsMillisecond` is expected to fail.

**Cost.** None.
