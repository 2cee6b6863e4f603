# After a restart, an aborted record hid the gap after a load

**Found by** an independent test of the fixes for 0.4.1. No release has it.

**Symptom.** A load ended 200 s before the topic's first committed record, with a `max_idle` of 60 s. An aborted record was as old as the load. The windows were `INCOMPLETE`, but `PRESENT` after a restart of the ingest node.

**Cause.** The [fix that dates an upgraded topic](upgraded-topic-is-dated-by-first-read.md) looked offsets up by timestamp, which also finds aborted records. It also ran at every restart, so a late record could date the topic once the broker had deleted those before it.

**Fix.** A consumer reads the first committed records, and only if an earlier release saved the checkpoint. A partition whose record is not read within 10 s does not date the topic, which can only leave a gap that `--complete-since` ends.

**Test.** `KafkaEndToEndTest.upgradedTopicContinuesALoadOnlyByACommittedRecord` and `StatedIntervalTest.restartDoesNotDateTheTopicAgain`.
