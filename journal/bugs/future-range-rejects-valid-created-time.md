# A range of future timestamps rejected valid created times

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** With record timestamps over 5 minutes ahead, rows with a current `_created_time` were rejected from the fifth minute on.

**Cause.** [The ranges](replay-after-many-future-timestamps.md) served both times of a record.

**Fix.** Each time has its own ranges.

**Test.** `RecordDecoderTest.rangeOfFutureTimestampsRejectsNoCreatedTime`.

**Cost.** None.
