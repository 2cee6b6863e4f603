# A restart forgets the rejections before the last 1,000 offsets (open)

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** Two rounds of 60 invalid and 1,000 valid records, with a restart between them, are no gap, although they lie within an hour.

**Cause.** A resumed node rebuilds its count from the last 1,000 offsets only.

**Fix.** None, for lack of time. The checkpoint would need up to 100 offsets and timestamps per partition, which exceeds its limit of 16,384 bases for large topics.

**Test.** `KafkaRecordLossEndToEndTest.rejectionsOfOneHourAreAGapAcrossARestartAfterManyValidRecords`, expected to fail.
