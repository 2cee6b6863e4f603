# No election soon after a healed cut

**Found by** an independent tester of network faults.

**Symptom.** Seconds after a cut of a registry follower had healed, a cut of the leader stopped the cluster for 12 to 15 s, in 1 of 4 tries. Eight later tries without the fix did not show it, so the cause below is likely but not confirmed on real processes.

**Cause.** The channel between two followers carries only votes. It was replaced only after `UNAVAILABLE`, and a connection in TCP's retransmission backoff gives no error: its requests are cancelled when each election ends.

**Fix.** A candidate replaces a channel that has answered no vote request for 1.5 s. It does so after a request has failed, because closing a channel can block. Replacing it after every failure was rejected: a slow TLS handshake might then never finish.

**Not settled.** In a later run of the case at a load average near 80, 6 reads failed in one of 10 cuts, and no write waited over 2.3 s. The cause is unknown.

**Test.** `RatisLogTest.candidateReplacesAConnectionThatAnswersNoVoteRequest`, which timed out before the fix, and `VoteFailuresTest`.

**Cost.** One connection attempt every 1.5 s to a silent voter, during elections.
