# An erasure filled the table memory

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** Erasing 10,000 keys of a source with 60 archives took 31 MiB on each store, and other sources' writes were refused.

**Cause.** Each archive kept an entry for each removed row until the archive expired.

**Fix.** A purge frees the entries that it has overwritten in the file and the tail, and invalidates the cached blocks. A node starts a purge by itself after 16,384 removals, so they do not pile up until the erasure ends.
A shard sweeps 16 tables and archives at a time, so that such a purge does not read all of them.

**Test.** `ArchiveStoreTest.removalsReturnTheirMemoryAfterAPurgeOrOnceTheyAreMany`.

**Cost.** A large erasure reads an archive's file several times. The removals that arrive during one purge are not limited. Neither was measured.
