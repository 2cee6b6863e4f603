# After one record with a future timestamp, a replay undid a push

**Found by** an independent tester of the Kafka connector.

**Symptom.** A replay under a new writer gave later records higher created times than they first had, so they beat an acknowledged push with the same
event time.

**Cause.** The first reader rejected a timestamp over 5 minutes ahead, and kept it out of the base. A replay after that time accepted it and raised
the base. The tester's script was not kept, so this cause is from reading the code and from the test.

**Fix.** Checkpoints name the offsets with such timestamps, and every later writer of the source rejects them again.

**Test.** `PartitionCursorTest.timestampThatWasRejectedAsFutureRaisesNoCreatedTimeOfALaterReplay`.

**Cost.** Up to 100 markers for each partition and 1,000 for each topic. Earlier offsets, and those that 0.2.0 rejected, are not remembered.
