# A delete and a row contradict each other unnoticed

**Found by** the project itself, as two limits of [the check of deletes](known-delete-hides-later-record.md).

**Symptom.** A record without a value hid a row that was sent later, or lost to one that was sent earlier, and the node did not stop.

**Cause.** The node looks up the key and then writes, so another node could write in between. And a row that has lost to another row leaves no trace for a delete that is read later.

**Fix.** For the race: a checked row carries a tag, which the primary removes. If the stored row then contradicts it by their record timestamps, the primary contests the row instead of saving it, and the node checks it again.
Saving the row and reporting it was rejected, because a restart would find no evidence and pass. Storing the tag failed `IngestModelTest`, because a replay wrote other bytes.

For the second cause: under `tie_order: timestamp` the primary keeps `SupersededRecords` with the winner. They are the timestamp and offset of the last row that was sent after it, and of the last record without a value.
The lookup returns them, and the node checks them as it checks the stored row. They are a reserved derived column, so a row's bytes and position still follow from its record alone.
The extended model also has the mirror image: a row that is dated ahead survives a delete that a third row has replaced.

| Rejected way | Why |
|---|---|
| Keep each late row until all partitions have passed its timestamp | No checkpoint could pass it meanwhile, and an uneven backlog has any number of them. It misses a delete that its producer delays, and a late row that is read first. |
| At a delete, read the other partitions again from its timestamp | Nearly every delete is behind some partition, so a backlog would be read twice at best. It cannot see a second topic. |
| Put the timestamp into the row's stream origin | A row's bytes would depend on other records, and every reader of rows would need the new format. |

**Test.** `IngestModelTest.noThirdRecordHidesThatADeleteContradictsARow`, which failed at seed 264, `StreamRowTest.checkedDeleteIsContestedIfASupersededRowFollowsIt`,
`KafkaEndToEndTest.deleteStopsTheNodeIfASupersededRowOfAnotherPartitionFollowsIt` and `RecordOrderTest.deleteStopsTheNodeAlsoIfAnEarlierRowHidesTheOneThatFollowsIt`.
For the race, `RecordOrderTest.nodeStopsIfAnotherWritesAContradictingRecordJustAfterItsLookup` and `StreamRowTest.checkedDeleteIsContestedIfItWouldReplaceALaterRecord`.

**Cost.** Under `tie_order: timestamp`, a second lookup and write for a delete or row that its key's stored row contradicts, as in a replay. A late row rewrites the stored one.
A key that has had a late row or a record without a value takes 45 more bytes.

**Limits.** Backups and archives hold no derived columns, and neither do tombstones. So a restore, a rollback of data or a `_delete` between the records forgets the earlier ones, as do rows from before 0.4.1.
