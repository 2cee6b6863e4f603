# Three damaged copies of an archive are not combined (open)

**Found by** the author of [the archive repair](archive-without-intact-copy-blocks-rollback.md).

**How it shows.** Each voter has one damaged block of an archive, each another. The version expires, and a rollback to it fails with a clear error.

**Why it is open.** A repair must know that its result is complete, because a rollback would otherwise serve a version without some keys. These options were examined, and none was built:

| Option | Why not |
|---|---|
| Merge the intact rows of all voters, and compare the row count | An archive may hold a row twice, and each voter deletes repeated and erased rows at its own time. So no voter knows the number of distinct rows. |
| Fetch the block with the same number | Snapshots, rewrites and repairs give each voter other block boundaries. An equal number and length do not prove equal rows. |
| Accept a fetched block if it matches the local checksum | It is sound, but helps only while the voters have equal blocks and the checksum is intact. It needs new peer messages, and a replacement of blocks in files that never change. |

A digest of each block's rows, saved apart from the block, would allow a general repair. That changes the formats of checkpoints and log entries.

**Test.** `RowFileFaultTest.archiveSurvivesDamageOfAnotherBlockOnEachVoter`, expected to fail.
