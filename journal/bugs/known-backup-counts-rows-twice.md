# A backup whose scan restarted counted rows twice

**Found by** the author of backups, who documented it; an independent tester of backups, restores and salvages reproduced it.

**How it showed.** A backup of 300,000 rows reported about 344,000.

**Cause.** A scan starts a shard again after a failover, and the table after a reshard, without telling its consumer.

**Fix.** The scan numbers its blocks, and the backup truncates the file to the block that is repeated.

**Test.** `RowFileWriterTest`.

**Cost.** Each row file is read once more for its checksum.
