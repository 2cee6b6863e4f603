# One unreadable file stopped a backup series

**Found by** an independent test of backups.

**Symptom.** After a read of one row file of the newest backup failed with EIO, every further backup failed, and the message named no file.

**Cause.** Only a missing file and a wrong checksum made a file of the base unusable. The same held for `SHA256SUMS` and `backup.json`.

**Fix.** Any failure to read or link a file of the base makes the backup copy that shard from the cluster. A backup whose index cannot be read is skipped as a base, and `--keep` does not count it. A failed read names its file.

**Test.** `BackupDamageTest.unreadableRowFileIsNamedAndNotReused` and `BackupSeriesTest.backupWithADamagedIndexDoesNotDisplaceAnIntactOne`.
