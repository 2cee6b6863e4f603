# A schema rule before the checkpoint stops an upgraded node at each start

**Found by** an independent tester, as a lead from the code. A test with a real broker reproduced it.

**Symptom.** The node exited at a record with a transforming rule that lay within 1,000 offsets before its checkpoint, although it would not save that record.

**Cause.** Release 0.2.0 ignored rules and checkpointed past such records. The reread tolerated invalid records, but not unusable schemas.

**Fix.** At the first unusable schema, the node stops decoding reread records. They only fill a cache of the store, and their leader epochs are still checked. Such a schema after the checkpoint still stops the node.

**Test.** `KafkaRecordLossEndToEndTest.schemaRuleBeforeTheCheckpointStopsNoNode`.
