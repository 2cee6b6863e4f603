# A voter that restarted during a cut waited for TCP's retransmission

**Found by** the developer of [the fix for running voters](no-election-after-healed-cut.md).

**Symptom.** In a test that keeps the leader's old connections open and unanswered, a restarted voter that lacked one entry was not ready after 60 s.

**Cause.** The leader replaced a stalled channel only on a vote request, and the restart gate lets a voter whose log is behind send none.

**Fix.** The probe that a starting voter sends to the others has the same effect.

**Test.** `RatisLogTest.leaderReplacesStalledConnectionsToARestartedFollowerThatLacksEntries`.

**Cost.** One more connection attempt after most restarts of a follower.
