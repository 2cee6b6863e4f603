# The node of an added column hid a compacted delete

**Found by** an independent tester of the connectors.

**Symptom.** Generation 2 was loaded, and compaction removed a later delete before its node started. It served the key, and its promotion passed.

**Cause.** The node checked no offsets before the position of generation 1, although generation 2 had received none of them.

**Fix.** A node that exempts missing offsets of its first backlog checkpoints the time from which it has every delete. Each generation in which it is the topic's first reader keeps that time, and has a gap while it serves an older export.

**Test.** `KafkaRecordLossEndToEndTest.compactedDeleteIsAGapOfALaterLoadOrThatOfAnAddedColumn`.

**Limit.** A writer that an earlier release started has no such time.
