# A restart forgets the rejections before the last 1,000 offsets

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** Two rounds of 60 invalid and 1,000 valid records, with a restart between them, are no gap, although they lie within an hour.

**Cause.** A resumed node rebuilds its count from the last 1,000 offsets only.

**Fix.** Checkpoints hold each partition's window as markers, and reread records are no longer counted. The partitions share about 1,000 markers. Beyond its share, a partition drops the rejections
that are outside the window of its last one, and merges neighbours under their latest timestamp. From cluster version 3 on, a session opens with only its own writer's markers of this kind.

**Test.** `KafkaRecordLossEndToEndTest.rejectionsOfOneHourAreAGapAcrossARestartAfterManyValidRecords` and `rejectionsOfAnotherWriterDoNotCount`, `RejectionWindowTest`.

**Cost.** Larger checkpoints after rejections. Merged markers, and before `cluster upgrade` those of other writers, can make a gap of fewer than 101 rejections in an hour. With over 3,000 partitions, markers beyond the registry's limit are left out.
