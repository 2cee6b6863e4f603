# The steps for adding a column ended in a gap after a rolling deploy

**Found by** an independent tester of the Kafka connector.

**Symptom.** One producer sent the field before another. The new generation had a gap for the old records in between, and its promotion was refused. 0.2.0 promoted it.

**Cause.** The gap is right in general: such a record may be its key's latest, and the new generation would serve the row before it. The node did not check whether that was so.

**Fix.** At its first start, the node of an added column scans the backlog. It passes over such records if each key has a later complete record, or none that would be served. Otherwise they stay a gap. The resulting start offsets are in its checkpoints, so a restart needs no second scan.

**Earlier attempt.** The manual told operators to pass `--start-from`, which also skips valid records.

**Test.** `KafkaRecordLossEndToEndTest.recordWithoutAnAddedColumnInTheBacklogIsAGapOnlyIfItsKeyWouldBeOutdated`. `KafkaBacklogRestartEndToEndTest` stops or crashes the node during and after the scan.

**Cost.** That node reads its backlog twice, or three times if it has such records, and writes nothing until the last pass. They must fit in a quarter of its heap, at about 400 bytes each.
