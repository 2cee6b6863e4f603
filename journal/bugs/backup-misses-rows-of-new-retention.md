# A backup missed the rows that a new retention removed

**Found by** an independent tester of backups and restores.

**How it showed.** A source got a retention while a backup ran. The backup exited 0, with a catalog without the retention and none of the 100 old rows.

**Cause.** The catalog is exported first, and only the data version was compared after the copy.

**Fix.** The command exports the catalog again at its end. It fails if any source may have removed rows that the saved retention keeps. The floor that a lengthening leaves reveals a retention that was shortened and lengthened again. A generation that was retired meanwhile leaves no such evidence, so that fails the backup too.

**Test.** `BackupRetentionTest`.

**Cost.** A second export of the catalog. A backup also fails if the change came after that source was copied.
