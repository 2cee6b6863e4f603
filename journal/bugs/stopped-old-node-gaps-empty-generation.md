# Another generation's stopped node gives an empty one a false gap

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A new generation reads a whole compacted topic, and gets a gap if another generation's node stopped over `delete.retention.ms` ago.

**Cause.** The check for deletes starts at the positions of all generations, also those that the writer does not feed.

**Fix.** From cluster version 3 on, the registry tells a new writer the least delivered position among the generations that it updates, and no other writer's record of a first start. Offsets that are missing before its first record cannot concern a row that it saved itself.

**Test.** `KafkaRecordLossEndToEndTest.stoppedNodeOfAnotherGenerationGivesAnEmptyOneNoGap`.

**Failed attempt.** With the checkpointed positions alone, `KafkaEndToEndTest.laterOffsetWinsAfterACrashAndCompaction` got a false gap. A crashed writer has saved rows up to its bases, so these count too.

**Cost.** One field in the reply to `OpenWriter`.
