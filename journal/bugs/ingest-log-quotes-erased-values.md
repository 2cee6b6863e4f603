# An ingest node's log quoted the values of rejected records

**Found by** the developers, who had listed it as a limit.

**Symptom.** The cause of a rejection held a key, a value or a part of the JSON text. No erasure reaches a log.

**Cause.** The node logged the messages of the parsers and of the row encoder.

**Fix.** It replaces them where it calls those. The log names the offset, the field and the kind of fault.

**Test.** `RecordDecoderTest.rejectionQuotesNoValue`, and `IngestRoleEndToEndTest` for the log of a process.

**Cost.** The value must be read from the topic. The names of undeclared top-level fields and the revision header are still logged.
