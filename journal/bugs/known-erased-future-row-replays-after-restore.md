# After a restore, the replay of an erased future row was served

**Found by** the fix of [restore-revives-erased-future-row](restore-revives-erased-future-row.md), and reproduced by an independent test.

**Symptom.** The restore omitted an erased row that was dated 50 s ahead, and its producer's replay brought it back.

**Cause.** The erasure kept the time that it had in the old cluster, which no longer held that row.

**Fix.** That of [restored-erasure-nulls-later-events](restored-erasure-nulls-later-events.md).

**Test.** `LaterErasuresTest.onlyAnErasureThatFollowedTheBackupCoversItsLaterRows`.

**Cost.** None.
