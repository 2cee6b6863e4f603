# Rows that followed a correction survived a newer snapshot

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After the correction of a row that was dated 4 minutes ahead, an ordinary row was served instead of a later snapshot's.

**Cause.** The ordinary row inherited the future position of the correction, by which a merge judged it.

**Fix.** That of [known-correction-drops-new-rows](known-correction-drops-new-rows.md): ordinary rows keep their own position. So that the bad row's replay still loses after the snapshot, the merge
passes the revoked times to the loaded row, or to a placeholder tombstone if the snapshot lacks the key. A row expires only after the times that it holds.

A tester then saw reads return the placeholder as a deletion in the year 1, so `ViewProjector` reports it as an absent row.

**Test.** `CorrectionTest.snapshotReplacesAnOlderRowThatFollowedTheCorrectionOfAFutureRow`, and the three tests after it.

**Cost.** A placeholder counts as a stored row, and appears in scans and backups, until no archived version precedes its times.
