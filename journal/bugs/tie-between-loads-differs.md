# Rows that tied across two loads were served and trained on differently

**Found by.** An independent tester.

**Symptom.** A job was run again with the same created time. Its load succeeded, about half of the keys kept the first run's values, and a training set had the second run's.

**Cause.** A store breaks a tie by bytes, so that writes commute. A training set breaks it by file order.

**Fix.** The store marks a merged row that loses only by its bytes in the reply's bitmap, beyond the bits that clients of 0.2.0 read. The load then fails after its seal, and names the cause and the remedy.

**Test.** `EntryProducerTest.loadedRowThatLosesOnlyByItsBytesIsReportedAsTied` and `FileLoaderTest.mergeFailsAfterItsSealIfARowLosesToAStoredOneOnlyByItsBytes`. They replace an expected failure that wanted a warning from `training-set`.

**Cost.** The stored rows are the same as before, and differ from training until the load is repeated with a later created time. Pushes and Kafka records that tie are only counted as superseded.

**Rejected.** A refusal by `training-set`: the same files in one load agree with serving.
