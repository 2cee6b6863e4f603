# A follower took no snapshots after an abandoned installation

**Found by** a developer who [compared the code with Ratis's source](../ratis-assumptions.md).

**How it showed.** A real Ratis follower got the first chunk of a snapshot, and then caught up from another leader's log. Its state machine stayed paused, in which state it writes no snapshot, so its log is never purged.

**Cause.** Ratis pauses the state machine for each chunk, and ends the pause only after the last.

**Fix.** An append ends the pause, unless an installed snapshot waits to be loaded.

**Test.** `GuardedRatisTest.followerThatCatchesUpFromTheLogEndsThePauseOfAnAbandonedSnapshot`.

**Cost.** None.
