# An exchange of deferrable keys removed rows that the table still had

**Found by** an independent test with PostgreSQL and Debezium.

**Symptom.** A key was `NOT_FOUND` until its next update, without a gap.

**Cause.** The delete of the old row follows the creation of the row that took over its key.

**Fix.** `DeferredKeyTracker` compares a delete's old row with the row that its transaction created under that key. If they differ, the delete is not written, and the node reports a loss: it cannot see the same case between equal rows, and a compacted topic keeps only the delete. Stopping at each creation of a live key was rejected, because Kafka Connect repeats creations after a crash.

**Test.** `RecordOrderTest.deleteOfTheRowThatGaveUpADeferrableKeyKeepsItsNewRow`.

**Cost.** Up to 50,000 keys in memory. It needs whole events with a schema that prove `REPLICA IDENTITY FULL`.
