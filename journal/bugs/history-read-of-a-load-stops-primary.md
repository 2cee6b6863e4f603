# The history node's read of a load's entries stopped the primary

**Found by.** A review of the staged files.

**Symptom.** If the history node was away during a replace load or fell behind, its next read threw `log entry has format version 64` on the primary's shard loop.

**Cause.** `ChangeReader` read the disk's records as entries. Those of a load hold references to a row file.

**Fix.** It reads through `ShardLog`.

**Test.** `RowFileFaultTest.historyNodeReadsTheEntriesOfALoadFromTheDisk`.

**Cost.** Such a read also fetches the staged rows, which it does not send.
