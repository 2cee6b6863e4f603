# A follower forgot the list of voters that its log held

**Found by** a developer who [compared the code with Ratis's source](../ratis-assumptions.md).

**How it showed.** A real Ratis follower whose log ended with five voters used the earlier three. Such a follower can win an election with two votes, and so without an entry that the other three have committed. Only the wrong list was reproduced.

**Cause.** Ratis 3.2.2 keeps its lists of voters beside the log, and removes them in three cases in which the log keeps their entries:

- It adds the lists of an append first and truncates afterwards, and a truncation removes every list from its index on.
- Every append removes the lists from its first index on, even a late copy of an earlier append.
- A snapshot request replaces the lists even if it is refused because its leader was deposed.

**Fix.** `FollowerCorrections` gives a truncation a request of its own, turns the late copy into a heartbeat, and drops the list from a deposed leader's request.

**Test.** `GuardedRatisTest.appendThatTruncatesTheLogKeepsItsListOfVoters`, `lateCopyOfAnAppendKeepsALaterListOfVoters` and `snapshotOfADeposedLeaderKeepsALaterListOfVoters`.

**Cost.** One more sync for each truncation. If the term ends between the two requests, a list in the very entry that caused the truncation is still forgotten, until the next leader's first entry.
