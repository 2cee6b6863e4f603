# A failed first start disabled `--start-from`

**Found by** an independent tester of the Kafka connector.

**Symptom.** A node exited on 101 undecodable records. Restarted with `--start-from`, it read them again. 0.2.0 skipped them.

**Cause.** The node checkpointed before it read anything, so that its marker of unsaved bases preceded its rows. A writer with a checkpoint ignores the option.

**Fix.** That checkpoint is saved just before the first rows are written.

**Test.** `KafkaEndToEndTest.startTimeAppliesAfterAFirstStartThatSavedNothing`.

**Cost.** None.
