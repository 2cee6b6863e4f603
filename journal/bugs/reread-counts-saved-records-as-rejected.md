# After a change of options, saved records counted as rejected

**Found by** an independent tester of the Kafka connector.

**Symptom.** After a restart with `--missing-revision reject`, one invalid record made a gap over 100 served records.

**Cause.** A resumed node judged its last 1,000 offsets under the new options.

**Fix.** The checkpoint holds the number of rejections that count, and the reread records add at most that many.

**Test.** `KafkaRecordLossEndToEndTest.savedRecordsDoNotCountAsRejectedUnderLaterOptions`.

**Cost.** One marker in each checkpoint.
