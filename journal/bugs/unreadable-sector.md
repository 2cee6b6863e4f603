# A store node with an unreadable sector exited at every start

**Found by** an independent tester.

**How it showed.** With reads of one log segment failing with EIO, the node exited instead of recovering from its peers.

**Cause.** Only a wrong checksum or a missing file counted as corruption.

**Fix.** After a read error, the file is read again. If it opens and the read fails again, it counts as corrupt, so the data is moved aside and copied from the peers. Failures to open a file, and those of writes and syncs, do not count.

**Test.** `DiskDamageTest.lastingReadErrorIsCorruption`.

**Cost.** Read errors that end by themselves, on a volume that still accepts the rename, also move the data aside.
