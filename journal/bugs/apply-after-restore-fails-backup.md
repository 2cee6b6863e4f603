# An apply after a restore failed a running backup

**Found by** an independent test of restores. It is a regression of the fix of [outdated-retention-drops-rows](known-outdated-retention-drops-rows.md).

**Symptom.** An apply of unchanged definitions ended the restored cluster's first backup with "got a shorter retention".

**Cause.** The apply ended the pause of the expiry, which raised the time before which rows expire.

**Fix.** The backup compares with the saved retention as if it were not paused.

**Test.** `BackupRetentionTest.backupFailsOnlyIfARetentionWasShorterMeanwhile`.
