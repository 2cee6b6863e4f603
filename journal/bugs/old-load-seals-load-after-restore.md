# A load of the old cluster sealed a load of the restored one

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** Both loads had change id 3. The old job wrote into the new load and sealed it, so a part of each was served.

**Cause.** A change id is a table id, and a restore did not skip those.

**Fix.** From cluster version 3, a restore skips 100,000 table ids.

**Test.** `RestoredCatalogTest.loadOfTheOldClusterCannotSealANewOne`.

**Cost.** The 2^29 table ids last for about 5,000 successive restores.
