# A node that started before the load hid a compacted delete

**Found by** an independent tester of the connectors.

**Symptom.** A key was deleted after an export, and compaction removed the delete. The node started, and then the export was loaded. The key was served, and the promotion passed.

**Cause.** Only the node compared missing offsets with the date of the loaded rows, once, at its first start.

**Fix.** A node that exempts missing offsets of its first backlog checkpoints the time from which it has every delete. Each generation in which it is the topic's first reader keeps that time, and has a gap while it serves an older export.

**Test.** `KafkaRecordLossEndToEndTest.compactedDeleteIsAGapOfALaterLoadOrThatOfAnAddedColumn`.

**Limit.** A writer that an earlier release started has no such time.
