# The history node never caught up with its files on S3

**Found by** an independent test of the history.

**Symptom.** With 120 busy sources and 25 ms for each request, the index grew without end, and an erasure took 272 s after 240 s of writes.

**Cause.** Sixteen threads wrote files, and one merged and deleted them. A purge also deleted the unused files of every table first.

**Fix.** Merges, deletions and the reads of a purge run on 32 threads, within 8 MiB of compressed input. Each written file costs one read and one deletion, so they keep up with what the 16 writers can do. A purge deletes only the unused files of tables that may hold its keys.

**Test.** `FileJobsTest` and `FileMaintainerTest.purgeLeavesTheUnusedFilesOfOtherTables`.
