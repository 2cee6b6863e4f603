# One undecodable Kafka record stopped the ingest node at every start

**Found by** an independent tester of the Kafka connector.

**Symptom.** After one invalid record, every checkpoint was refused and the node exited.

**Cause.** The rejection's text has the JSON path of the error, which the record chooses. The registry refuses a text of over 4,096 characters or with
a lone surrogate, and the session repeated it in each checkpoint. The tester's script was not kept, so this cause is from reading the code and from
the test.

**Fix.** `WriterSession.recordRejected` truncates the text and replaces lone surrogates, for every writer.

**Test.** `KafkaRecordLossEndToEndTest.rejectionWithALongOrIllFormedCauseIsCheckpointed`.

**Cost.** None.
