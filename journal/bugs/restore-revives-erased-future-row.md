# A restore served an erased key whose future row had left the cluster

**Found by.** An independent tester of the fix of [known-erased-future-row-returns](known-erased-future-row-returns.md), which caused it before any release.

**Symptom.** A backup held a row dated 280 s ahead. Its source was retired, the keyspace resharded and the key erased. `restore --erasures` served the row.

**Cause.** The erasure was dated by the rows that the shards still held, and its time alone decided.

**Fix.** For an erasure that followed the backup, the restore uses the older rule, which also removes later rows that were written before it.

**Test.** `RestoredCatalogTest.onlyAnErasureThatFollowedTheBackupRemovesItsLaterRows`.

**Cost.** A replay of such a row is accepted, because it is dated after the erasure.
