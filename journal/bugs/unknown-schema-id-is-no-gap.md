# A record whose schema stayed unknown was lost without a gap

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** If the schema registry lacked an id for over 30 s, a valid record was rejected, and a promotion passed.

**Cause.** It counted as one of the few invalid records that are no gap, although nothing showed it to be invalid.

**Fix.** Its offset is reported as skipped. A writer under a new name that reads it ends the gap, as does a replace load.

**Test.** `KafkaRecordLossEndToEndTest.recordWhoseSchemaStaysUnknownIsAGapUntilAnotherWriterDeliversIt`.

**Cost.** One damaged record that starts with a zero byte and a positive id closes the gate too.
