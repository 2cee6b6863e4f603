# A delete and a row contradict each other unnoticed (partly open)

**Found by** the project itself, as two limits of [the check of deletes](known-delete-hides-later-record.md).

**Symptom.** A record without a value hid a row that was sent later, or lost to one that was sent earlier, and the node did not stop.

**Cause.** The node looks up the key and then writes, so another node could write in between. And a row that has lost to another row leaves no trace for a delete that is read later.

**Fix.** For the race: a checked row carries a tag, which the primary removes. If the stored row then contradicts it by their record timestamps, the primary contests the row instead of saving it, and the node checks it again.
Saving the row and reporting it was rejected, because a restart would find no evidence and pass. Storing the tag failed `IngestModelTest`, because a replay wrote other bytes.

**Open.** The second cause. 52cfcff7 fixed it, and was reverted. It kept the timestamps of a key's last late row and last delete in a reserved derived column of the stored row, 45 bytes, and its extended model passed.
An independent test then found two worse bugs in plain use: [backfills lost a feature](backfill-skips-rows-with-superseded-records.md), and [late rows exhausted the stores' heap](late-kafka-rows-crash-stores.md).
The second is in the design, because each late row rewrites the whole stored one. A fix needs that evidence outside the row. These ways were only examined:

| Way | Why not |
|---|---|
| Keep each late row until all partitions have passed its timestamp | No checkpoint could pass it meanwhile, and an uneven backlog has any number of them. It also misses a delete that its producer delays. |
| At a delete, read the other partitions again from its timestamp | Nearly every delete is behind some partition, so a backlog would be read a quadratic number of times. |
| Record the greatest losing timestamp in the stored row | A row's bytes would depend on other records. |

**Test.** `RecordOrderTest.nodeStopsIfAnotherWritesAContradictingRecordJustAfterItsLookup` and `StreamRowTest.checkedDeleteIsContestedIfItWouldReplaceALaterRecord`. `RecordOrderTest.deleteStopsTheNodeAlsoIfAnEarlierRowHidesTheOneThatFollowsIt` is expected to fail.

**Cost.** Under `tie_order: timestamp`, a second lookup and write for a delete or row that its key's stored row contradicts, as in a replay.
