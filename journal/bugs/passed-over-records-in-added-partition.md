# Records without an added column were passed over without limit

**Found by** an independent tester of the Kafka connector.

**Symptom.** 300 records in a new partition reached neither generation, and a rollback passed.

**Cause.** Each partition passed over records until its first complete one, whenever they were written.

**Fix.** Only offsets that existed at the writer's first start are passed over. Until it reaches that limit or a complete row, the checkpoint has the
limit as its start position, so a restart does not extend it. A later record without the column is rejected and reported as skipped, because it may be
valid in the older generation. Every checkpoint now has start positions.

**Test.** `PartitionCursorTest.onlyOffsetsThatExistedAtTheFirstStartArePassedOverAcrossRestarts`,
`KafkaRecordLossEndToEndTest.recordWithoutAnAddedColumnInANewPartitionIsReportedAsSkipped`.

**Cost.** One such record is a gap of the new generation too, because a skipped range applies to every generation that the writer feeds.
