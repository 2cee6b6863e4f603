# A forced recovery restarted a shard empty beside a cache with all its rows

**Found by** an independent tester.

**How it showed.** All three voters came back with empty disks while a cache still served the shard. After `shard recover` every key was `NOT_FOUND`.

**Cause.** Only voters were candidates, and a cache could become a voter only by discarding its state and copying the primary's.

**Fix.** Caches take part in the survey of `recover-picks-older-replica.md`. A chosen cache writes its state as a checkpoint, then its uncommitted entries, and ends the recovery only after that checkpoint is durable (`ShardLog.addDisk`). An intact durable disk that has the cache's committed entries is preferred, because it has the archives.

**Test.** `RecoverySurvivorTest.cacheIsPreferredToEmptyDisks` and `recoveredCacheIsOnDiskBeforeItLeads`. There is no case script. One run on real processes recovered from a cache, killed it after its first write, and read the rows back from the other nodes.

**Cost.** A cache has no archives, so the keyspace's sources lose their archived versions; a rollback would otherwise omit the shard's rows. The reply says so.

**Not covered.** A cache that stops between the command and the end of its checkpoint leaves an empty shard, with the gap but without a message.
