# An outage of the schema registry counted as time for which an id was unknown

**Found by** an independent tester of the Kafka connector.

**Symptom.** Two short spells of error 40403 around an outage of 30 s rejected 50 valid records, without a gap.

**Cause.** The time of the first 40403 was kept through all other failures.

**Fix.** Any other outcome of a lookup resets that time.

**Test.** `RecordParserTest.outageDoesNotCountTowardsTheTimeoutOfAnUnknownId`.

**Cost.** A registry that fails at least every 30 s keeps the node waiting at an id that does not exist, and the source lags.
