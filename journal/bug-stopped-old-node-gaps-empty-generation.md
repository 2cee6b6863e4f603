# Another generation's stopped node gives an empty one a false gap (open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A new generation reads a whole compacted topic, and gets a gap if another generation's node stopped over `delete.retention.ms` ago.

**Cause.** The check for deletes starts at the positions of all generations, also those that the writer does not feed.

**Fix.** None, for lack of time.

**Test.** `KafkaRecordLossEndToEndTest.stoppedNodeOfAnotherGenerationGivesAnEmptyOneNoGap`, expected to fail.
