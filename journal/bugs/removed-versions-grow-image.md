# Each data rollback grew the image

**Found by** a review of [an earlier fix](recover-turns-undone-load-into-writes.md), and reproduced in a unit test. No release had it.

**Symptom.** 421 rollbacks between two data versions left 421 records of removed versions in the image.

**Cause.** A rollback passes the restored version's records to its new table, so they never expired.

**Fix.** A version lists at most 200 records. The oldest are merged into one summary with their highest number and as-of time. A recovered replica whose version has no record uses the summary, so it can omit written rows up to that time, but keeps no undone load. `shard recover` names the source.

**Test.** The registry's `DataVersionTest.repeatedRollbacksKeepABoundedNumberOfRemovedVersions`.

**Cost.** None below the limit.
