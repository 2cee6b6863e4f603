# A backup series reused stale or damaged files, and deleted foreign ones

**Found by.** A review of incremental backups.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a start from a copy of all disks, a backup held rows of the abandoned history. | The term and the change count that named a table's version both repeat. | The version also has the start time of the process. | `BackupSeriesEndToEndTest.seriesFollowsAClusterThatRestartsFromACopyOfItsDisks` |
| An overwritten object in S3 was copied into every later backup. | S3 verifies a copy only against its source. | The index records each ETag, and a file with another one is verified. | `BackupSeriesEndToEndTest.seriesInS3HoldsTheRowsOfFullBackupsAndRestores` |
| `--keep` counted and deleted any directory with a name like a backup's, deleted other files in a backup, and removed `SHA256SUMS` behind a symbolic link. | It went by the directory's name alone. | It deletes only a backup's own files. | `BackupSeriesTest` |

**Cost.** Two more requests for each reused file in S3.
