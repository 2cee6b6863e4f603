# A first stream missed compacted deletes after a merge load, or before a recent record

**Found by** a review of the limits that earlier fixes admitted. An independent tester of the Kafka connector found both cases too.

**Symptom.** A key was deleted after a load, and compaction removed the delete before the first ingest node started. There was no gap if the load was a merge, or if the oldest remaining record was recent.

**Cause.** The node knew only the as-of time of a replace load. It also took the first remaining record's timestamp as a lower bound for the removed offsets before it.

**Fix.** The registry gives a new writer the date of the stored rows: that of the replace load, or else of the oldest merge load, or else of the last push. If offsets that must be checked are missing before the first record, the first watermark is at least `delete.retention.ms` old.

**Test.** `KafkaRecordLossEndToEndTest.compactedDeleteAfterAnOldLoadIsAGap` and `compactedBacklogAfterARecentMergeLoadIsNoGap`.

**Cost.** A merge load of old event times needs `--as-of`, or the first start on a compacted topic is a gap. Merge loads count from cluster version 3 on; the upgrade estimates the date of earlier ones.
