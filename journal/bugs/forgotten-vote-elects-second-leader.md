# With five voters, a vote that an old disk had forgotten could still count

**Found by** an independent tester of consensus, as a lead: only [a wait of 3 s](five-voter-gate-loses-generation.md) covered the votes of a restarted voter's previous process.

**How it showed.** On real Ratis servers with requests written by the test, a voter granted its vote, restarted with an old term file, and voted for another candidate in the same term. Both votes were valid. Two leaders on real processes need a pause inside the first candidate's election, and were not reproduced.

**Cause.** The gate hears three of four voters. While only the candidate and the restarted voter had saved the term, none of the three showed it.

**Fix.** A candidate in a group of more than three waits until a majority has granted its votes, and then asks each of those voters again. Only the second reply counts. A majority had saved the term before it, so a later gate learns that term.
A higher floor was rejected: Ratis checks no term in a pre-vote, so a silent candidate's term has no bound.

**Test.** `GuardedRatisTest.voteThatWasForgottenBeforeAMajorityHadSavedTheTermDoesNotCount`.

**Cost.** One more round trip in the elections of five or seven voters. The messages are unchanged. The 3 s remain for candidates of 0.2.0, and so that a restart rarely ends a leader's term.

The test in `GuardedRatisTest` once hung on a loaded machine, without the first vote: it could stop the voter before the reply was sent. It now waits until the candidate has that vote.
