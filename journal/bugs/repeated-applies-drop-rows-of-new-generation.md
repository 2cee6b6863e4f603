# The steps of a restore lost the rows of a generation that was created after the backup

**Found by** an independent test of restores. 0.4.0 has it too.

**Symptom.** After the backup, one apply had created a source with a retention of 30s, and a second had lengthened it. Both were repeated after the restore, and the repeated push then counted all 100 rows as superseded.

**Cause.** Only the generations of the backup had their expiry paused. So the second apply recorded a floor 30s before the time of its repetition.

**Fix.** A generation begins paused at the backup's time if its predecessor is paused or has the restore's gap. A new source does while the current generation of any source has that gap. An older generation does not count, because a declaration of its successor leaves its gap open.

**Rejected.** Recording no floor for a generation without writes: the registry learns of a write late, and a replay could then restore a deleted row.

**Test.** `RestoredCatalogTest.repeatedAppliesExpireNoRowOfANewGeneration` and `generationFromAfterTheDeclarationExpiresItsRows`.

**Cost.** While any source awaits the last step of the restore, a new source needs that step too before its rows expire. `status` names it.
