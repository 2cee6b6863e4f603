# Ranges of future timestamps exceeded the limit of a checkpoint

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** With 200 partitions and over 80 periods of future timestamps, the node exited with `LIMIT_EXCEEDED`.

**Cause.** The topic's limit on these markers omitted those of the ranges' last offsets.

**Fix.** It counts both kinds.

**Test.** `TopicReaderTest.markerLimitCoversBothKindsOfFutureRangeMarkers`, which fails without the fix.

**Cost.** A topic keeps about 330 ranges.
