# Compaction that was enabled after a crash let an earlier offset win

**Found by** the connector's author, who documented it; an independent tester of the Kafka connector reproduced it.

**Symptom.** Keys served the value of an earlier record, and the source had no gap.

**Cause.** Without compaction, rows are saved before their created-time bases. The replay after a crash needs every record to compute them again, and
compaction had removed some.

**Fix.** A checkpoint has a marker while rows may follow it without their bases; the last checkpoint of a clean stop has none. A node that resumes
from the marker on a compacted topic reports missing offsets as a gap, up to the end offsets at its start. The order itself cannot be recovered.

**Test.** `KafkaRecordLossEndToEndTest.laterOffsetWinsIfCompactionIsEnabledAfterACrash`, which now ends its first node by fencing, as a clean stop is
no crash; `compactionThatIsEnabledAfterACleanStopIsNoGap`.

**Cost.** One more checkpoint at each start and stop. In that sequence, transaction markers also count as missing offsets.
