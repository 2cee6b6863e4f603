# A first stream vouched for deletes that compaction had removed since the snapshot

**Found by** an independent tester of the Kafka connector.

**Symptom.** A key that was deleted after a replace load stayed served, without a gap, if the first ingest node started over `delete.retention.ms`
later.

**Cause.** A new writer's backlog was exempt from the check for missing deletes, on the assumption that only the topic had saved rows.

**Fix.** The exemption does not hold if the served snapshot is older than `delete.retention.ms` and no other writer has read the partition. Rows of
merge loads and pushes have no such date, and are not covered.

**Test.** `KafkaRecordLossEndToEndTest.deleteThatCompactionRemovedBetweenASnapshotAndTheFirstStartIsAGap`.

**Cost.** In that sequence, any compacted offset is a gap until the next replace load.
