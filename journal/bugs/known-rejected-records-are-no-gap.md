# Sustained rejection of Kafka records was no gap

**Found by** the developers, who had listed it as a limit. An independent tester reproduced it.

**Symptom.** 300 undecodable updates, in rounds of 60 between restarts, were checkpointed, and a rollback passed.

**Cause.** Only consecutive rejections of one process were counted.

**Fix.** `RejectionWindow` counts per partition, whatever lies between them. More than 100 within an hour of record timestamps, or within 1,000
offsets, are reported as skipped. A resumed node counts those of the last 1,000 offsets again.

**Test.** `KafkaRecordLossEndToEndTest.sustainedRejectionIsAGapDespiteValidRecordsAndARestart`.

**Cost.** Such a gap needs a replace load. A restart forgot the rejections before the last 1,000 offsets, [until checkpoints kept them](restart-forgets-sparse-rejections.md).
