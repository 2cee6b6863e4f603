# A record before a partition's first row was passed over unchecked

**Found by** an independent tester of the connectors.

**Symptom.** In a rolling deploy, a new producer wrote a key with the added column to one partition, and an old producer then wrote it without to another. The new generation served the older row for 40 of 40 keys, and was promoted.

**Cause.** [The scan of the backlog](rolling-producer-deploy-gaps-added-column.md) checked only the records that follow a complete one of their own partition.

**Fix.** It also checks each key with a complete row that is no newer than the newest of the other records. If such a key would be outdated, passing over ends at its record, which is then a gap.
The record timestamp decides between partitions if event times are equal.

**Test.** `KafkaRecordLossEndToEndTest.leadingRecordWithoutAnAddedColumnIsAGapOnlyIfItsKeyWouldBeOutdated`, also with a late row in one partition.

**Cost.** Up to two more passes over a backlog that has such rows. If their keys exceed a quarter of the heap, that is a gap. The records without the column that follow the gap are rejected, and count towards `--max-consecutive-rejections`.
