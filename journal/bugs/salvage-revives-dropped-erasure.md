# A salvage applied dropped erasures again

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** Rows that were written after `erasures drop` were `NOT_FOUND` after `salvage --backup` and a restore.

**Cause.** The command united the backup's erasures with those of the newer layout.

**Fix.** If the layout is newer than the backup, the backup adds only the erasures that came after the layout.

**Test.** `SalvageLossEndToEndTest.droppedErasureStaysDropped`.

**Cost.** None.
