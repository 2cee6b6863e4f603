# A follower committed an entry that it had not compared with the leader's

**Found by** a developer who [compared the code with Ratis's source](../ratis-assumptions.md).

**How it showed.** A heartbeat without a previous entry made a real Ratis follower commit its entry 0, whatever its term.

**Cause.** `effectiveCommitIndex` takes a missing previous entry for index 0 instead of -1. A leader sends such requests when it starts again from the first entry, or has purged the previous one.

**Fix.** `FollowerCorrections` limits the commit index of such a request to its own entries.

**Test.** `GuardedRatisTest.requestWithoutAPreviousEntryCommitsOnlyItsOwnEntries`.

**Cost.** None.
