# A Kafka delete with a key of another encoding deleted nothing

**Found by** an independent tester of the connectors.

**Symptom.** With record keys such as `Struct{id=a}`, deleted rows stayed served, without a rejection or gap.

**Cause.** Every key that is not JSON was read as text.

**Fix.** If the node has read rows, and none has its key as the record key, it exits at such a delete unless `--key-format` is set.

**Test.** `RecordDecoderTest.deleteNeedsTheKeyFormatIfNoRowHasItsKeyAsTheRecordKey`, and the tester's script.

**Cost.** A delete that precedes every row that a process reads is still taken as text.
