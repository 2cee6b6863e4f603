# A restore counted the events that expired during the backup as present

**Found by** an independent test of restores. It came with the fix of [outdated-retention-drops-rows](known-outdated-retention-drops-rows.md).

**Symptom.** A backup took 20 s, and the retention was lengthened after it. In the restored cluster, a count was `PRESENT` with 22 of 36 events.

**Cause.** The restore paused the expiry at the backup's start, and a longer retention took its floor from that time. But rows had expired until the backup's end.

**Fix.** The pause begins at the backup's end. A pause that the backup's catalog already has stays, unless the backup's index says that rows were removed meanwhile.

**Test.** `RestoredCatalogTest.longerRetentionLacksTheRowsThatExpiredDuringTheBackup` and `BackupRetentionTest.statedRetentionChangesOnlyItsGeneration`.

**Cost.** One optional field in `backup.json`, and one in the request that begins a restore.
