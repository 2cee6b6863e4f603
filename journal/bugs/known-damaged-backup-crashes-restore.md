# A damaged row file crashed `restore`

**Found by** a random failure of `BackupEndToEndTest`, which flips the middle byte of a backup that was taken under writes.

**Symptom.** One changed flag byte gave exit 3 with an `ArrayIndexOutOfBoundsException`. A changed length gave "malformed row block" without the file's name.

**Cause.** The verifying pass parses each block for its oldest row, and a file's only checksum is known after its last block.

**Fix.** `BackupDirectory.verifyRows` keeps the first exception of the parser, and throws it only if the checksum is right. A pass that only hashes was rejected, because it would read every backup a third time.
A salvage's spool had no checksum at all, and now compares each block with a CRC that it keeps in memory.

**Test.** `BackupDamageTest` changes each byte of each file in three ways, and truncates at each length. `RowSpoolTest.damagedFileReachesNoConsumer`.

**Cost.** One CRC-32C per block. The format is unchanged.
