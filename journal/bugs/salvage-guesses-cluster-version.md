# Bug: salvage-guesses-cluster-version

**Found** as a lead in a review, and reproduced in unit tests. No release has it.

**How it showed.** `salvage --backup` turned a backup of cluster version 3 without sources into one of version 2. From any other, it marked the erasures of version 2 as covering all stored rows, which by the code lets an erased key's future-dated row survive.

**Cause.** The salvage inferred the version from the sources' progress records, and listed the old erasures from an image that has none.

**Fix.** It keeps the backup's own list of such erasures, whose presence also states the version.

**Tests.** `RestoredCatalogTest.salvageFromABackupKeepsWhichErasuresPrecedeVersion3` and `salvageFromABackupWithoutSourcesKeepsItsClusterVersion`.

**Cost.** None.
