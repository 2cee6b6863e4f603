# The eviction of a closed Kafka writer forgot its partitions

**Found by** a test that was written for an untried lead.

**Symptom.** After the eviction, a writer that resumed beyond its old position left no gap. One that replayed everything left a false gap.

**Cause.** `gc` and the limit of 256 writers removed the inputs together with the writer.

**Fix.** A generation keeps the 4,096 most recently read Kafka partitions that have no writer. A new writer also receives their positions, from which it checks for compacted deletes; that part has no test of its own. [Other inputs](evicted-session-resumes-without-gap.md) are still forgotten.

**Test.** `InputContinuityTest.evictedKafkaWriterThatResumesAfterItsPositionLeavesAGap` and `evictedKafkaWriterThatReplaysItsOutageLeavesNoGap`.

**Cost.** Up to about 1 MiB of the catalog per generation, until it is retired.
