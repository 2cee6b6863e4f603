# A lagging schema registry replica dropped valid records

**Found by** an independent tester of the Kafka connector.

**Symptom.** Up to 50 of 50 records were rejected while the replica lacked their schema for a second.

**Cause.** The first error 40403 was final.

**Fix.** An unknown id is retried for 30 s before a record is rejected. For the next 10 minutes its records are rejected without a wait, but each is
looked up again.

**Test.** `RecordParserTest.unknownSchemaIdIsRetriedBeforeItsRecordsAreRejected`.

**Cost.** A record with an id that does not exist delays the topic by 30 s. A replica that lags longer still causes rejections, which are a gap only
above 100. Waiting without a limit would let one damaged record stop a topic for good.
