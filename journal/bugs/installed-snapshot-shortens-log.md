# A follower that had not loaded an installed snapshot reported an older log

**Found by** a developer who [compared the code with Ratis's source](../ratis-assumptions.md).

**How it showed.** A real Ratis follower with a busy loop had acknowledged entry 3 and installed a snapshot of index 8. It reported its last entry as 1, so it could vote for a candidate that lacks acknowledged entries. A second snapshot that was installed during the load of the first left a server that never stopped.

**Cause.** An installation deletes the log at once, and another thread loads the snapshot later. Until then Ratis takes its position from the previous snapshot. The end of a load also clears the request for the next.

**Fix.** A paused state machine looks for the newest snapshot on disk. `FollowerCorrections` refuses a snapshot while an earlier one is loading, and the leader repeats it.

**Test.** `GuardedRatisTest.logEndsAtAnInstalledSnapshotBeforeThatIsLoaded` and `secondSnapshotIsRefusedUntilTheFirstIsLoaded`.

**Cost.** None.
