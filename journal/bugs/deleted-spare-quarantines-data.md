# Deleting spare segments quarantined all data

**Found by** an independent tester of store nodes and their disks.

**How it showed.** After `rm data/*.spare` on three running nodes, each moved its whole directory to `quarantine-1` at its next segment, and every shard was unavailable.

**Cause.** `SpareSegments` kept the paths, and `DiskException` classified every missing file as corruption.

**Fix.** A missing spare is skipped. A missing file counts as corruption only when saved data is read. If a write, rename, listing or deletion misses one, the node restarts, and the start verifies the log and the checkpoints.

**Test.** `DiskStorageTest.deletedSparesAreSkipped`.

**Cost.** None.
