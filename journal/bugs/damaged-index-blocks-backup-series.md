# A damaged `backup.json` stopped its series

**Symptom.** Every further backup failed until the newest one was deleted.

**Cause.** The newest complete backup was the base, whether or not its index could be read.

**Fix.** The base is the newest backup whose index has its checksum, and each skipped one gets a warning. `--keep` does not count a damaged backup, which would otherwise displace an intact one.
A restore from the series still names the damaged file, because silently restoring an older backup would lose more than the operator expects.

**Test.** `BackupSeriesTest` and `BackupSeriesEndToEndTest`.

**Cost.** If no backup of a series has an intact index, the series accepts another cluster.
