# A corrected future row hid a Kafka delete

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** After a correction of a future-dated row, a later row of its key survived the delete of its millisecond.

**Cause.** The cache kept one winner for each key, which the store no longer had.

**Fix.** It has one for each key and millisecond.

**Test.** `PartitionOrderTest.laterRowThatTheStoreLacksHidesNoDelete`.

**Cost.** A frequently written key takes more entries.
