# A salvage or an export could put older state in the place of newer

**Found by** reviewers, by reading the code.

**How it showed.** It was not seen on real processes.

**Cause.** A backup has no rosters, so `salvage --backup` trusted those of store directories that were all older than the backup. `erasures export` of a new, empty cluster replaced the file that its restore would need.

**Fix.** Both refuse: the salvage if no directory has reached the backup's epoch, and the export if it is empty and the file is not.

**Test.** `OutdatedInputTest`.

**Cost.** After all erasures were dropped, the old export must be deleted by hand.
