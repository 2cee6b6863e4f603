# A follower kept uncommitted entries below an installed snapshot

**Found by** a developer who [compared the code with Ratis's source](../ratis-assumptions.md).

**How it showed.** A real Ratis follower had the uncommitted entries 1 to 3 of term 1, and installed a snapshot of index 2 and term 2. Its log still held entry 1. As a leader it would send that entry to a lagging voter, which would apply a change that never committed. Only the remaining entry was reproduced.

**Cause.** `SegmentedRaftLog.onSnapshotInstalled` deletes only the segments that end within the snapshot, and compares no terms.

**Fix.** If the log has another term at the snapshot's index, `FollowerCorrections` truncates it there before the last chunk. Ratis then deletes every segment.

**Test.** `GuardedRatisTest.snapshotRemovesTheUncommittedEntriesThatItReplaces`.

**Cost.** None.
