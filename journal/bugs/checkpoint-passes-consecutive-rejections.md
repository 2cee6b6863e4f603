# A checkpoint passed records that a wrong option had rejected

**Found by** a failure of `KafkaEndToEndTest.undecodableTopicStopsTheIngesterBeforeItsPositionPassesTheRecords` on a busy machine.

**Symptom.** A node without `--epoch-unit` exited after 101 rejections. With the option, it resumed after some of those valid records, and there was no gap.

**Cause.** A periodic checkpoint can fall between the first rejection and the last.

**Fix.** Before it exits, the node checkpoints the positions that it had before these rejections. It does not if the partitions have changed since,
and a node that crashes or stops among the rejections cannot. Those records count as [rejected ones](known-rejected-records-are-no-gap.md), and a new `--writer` reads them.

**Test.** `KafkaRecordLossEndToEndTest.correctedOptionsReadTheRejectedRecordsThatACheckpointHadPassed`.

**Cost.** The next process repeats the valid records of up to one checkpoint interval too.
