# A moved event that ties with its retraction is dropped

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** With `--accept-retractions-by-timestamp`, a zone's count was too low although no gap showed.

**Cause.** The option states that the two records have different timestamps. If they are equal, offsets of different partitions decide.

**Fix.** None; it stays open. Three ways were examined, and none was built. The primary cannot refuse the tie, because rows under `timestamp` name no partition, and the same tie within one partition is right. Giving a retraction a lower tie value would let an event survive its own retraction of the same millisecond. Choosing that value by a lookup would make a replay write other bytes.

**Test.** `RecordDecoderTest.movedEventSupersedesARetractionOfItsTimestamp`, which is expected to fail.

**Cost.** None. Without the option the node stops, and `tie_order: created_time` is exact.
