# The registry leader stopped replicating to a follower whose next entry was purged

**Found by** an independent tester of the restart gate, twice on separate processes.

**How it showed.** A voter returned after the leader had purged its log. The leader logged `Log entry not found` and `skipping restart`, and sent it no snapshot.

**Cause.** Ratis chooses between a snapshot and entries before it reads the entries. A reply can lower the next index in between, or a purge can remove the entry. `GuardedGrpc` restarted the appender only after an unchecked exception.

**Fix.** It also restarts after `RaftLogIOException`. It first clears the appender's buffer, because Ratis keeps the entries that precede the missing one and asserts that the buffer is empty. The field is private, so that takes reflection.

**Test.** `RatisLogTest.followerCatchesUpAfterAnEntryWasMissingWhileARequestWasBuilt` injects the exception with an empty and a filled buffer. No script reproduces the race on separate processes.

**Cost.** A leader that cannot read a segment retries, and logs a warning, every 100 ms.
