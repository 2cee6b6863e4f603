# `--start-from` hid a compacted delete

**Found by** an independent tester of the connectors.

**Symptom.** A key was deleted after a load, and compaction removed the delete. A node that started from the load's date served the key, and the promotion passed.

**Cause.** The node started at the first remaining record after that time, so it never saw the missing offsets before it.

**Fix.** If the time is older than `delete.retention.ms`, the node starts just after the preceding record. The usual check of missing offsets then applies.

**Test.** `KafkaRecordLossEndToEndTest.compactedDeleteBetweenTheStartTimeAndTheNextRecordIsAGap`.

**Cost.** Those offsets are a gap even if their records preceded the start time, because the log no longer dates them.
