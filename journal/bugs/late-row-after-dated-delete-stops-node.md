# A late row behind a `_delete` stopped the node

**Found by** an independent test of Kafka ingestion.

**Symptom.** The node blamed a record without a value, although that record had one.

**Cause.** A stored tombstone at a whole millisecond did not say which kind of record it came from.

**Fix.** Such a `_delete` states the end of its millisecond as its order time, which leaves its position as it is. A header flag would have needed a third state for the tombstones of 0.4.0, which stay suspects.

**Test.** `RecordOrderTest.lateRowsThatFollowNoRecordWithoutAValueOfTheirKeyStopNoNode`.

**Cost.** 8 bytes for each such tombstone. `RowPosition` has two more fields in replies.
