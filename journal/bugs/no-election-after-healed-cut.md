# No election soon after a healed cut

**Found by** an independent tester of network faults.

**Symptom.** Seconds after a cut of a registry follower had healed, a cut of the leader stopped the cluster for 12 to 15 s, in 1 of 4 tries. Eight later tries without the fix did not show it, so the cause below is likely but not confirmed on real processes.

**Cause.** The channel between two followers carries only votes. It was replaced only after `UNAVAILABLE`, and a connection in TCP's retransmission backoff gives no error: its requests are cancelled when each election ends.

**Fix.** A candidate replaces a channel that has answered no vote request for 1.5 s. It does so after a request has failed, because closing a channel can block. Replacing it after every failure was rejected: a slow TLS handshake might then never finish.

**Test.** `RatisLogTest.candidateReplacesAConnectionThatAnswersNoVoteRequest`, which timed out before the fix, and `VoteFailuresTest`.

**Cost.** One connection attempt every 1.5 s to a silent voter, during elections.

## The leader's channels

**How it showed.** After that fix, reads still failed in 1 of 10 cuts on a busy machine. In the logs of another run, a leader lost its majority when the next follower was cut off, because it still got no
reply from the voter whose cut had just healed. Cutting one follower for 15 s, and the other 3 s later for 6 s, showed it in 4 of 4 tries: reads timed out after 5 s, and once 6 failed as `UNAVAILABLE`.

**Cause.** Ratis never replaces the leader's channel to a follower, and a request's timeout only removes the request. After a cut the connection waits for TCP's next retransmission.

**Fix.** A follower that hears no leader asks for votes, on channels that the first fix keeps fresh. When such a request comes from a follower that has not replied for 1.5 s, the leader replaces its channel.
It does so once until the follower acknowledges another entry. A periodic replacement was rejected, because a large entry on a slow link would never arrive. In the same 4 tries, the slowest read then took 0.22 s.

A restarted voter that lacks entries asks for no votes, and needed [a further fix](restarted-voter-waits-for-retransmission.md).

**Test.** `RatisLogTest.leaderReplacesStalledConnectionsToAFollowerThatItCanReach`, which timed out before the fix.

**Cost.** A transfer that keeps a follower silent for 1.5 s can start again once.
