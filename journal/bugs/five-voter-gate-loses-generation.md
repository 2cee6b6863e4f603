# The restart gate of five voters opened on time alone

**Found by** an independent tester of consensus.

**Symptom.** With one voter restarted from a copy and a partition, two definitions were acknowledged as `eta@2`.

**Cause.** The gate accepted three reports after 3 s. Ratis keeps a follower's match index for the leader's whole term, so a silent leader could still commit with what the previous process had acknowledged.

**Fix.** Three reports suffice only if one is from the leader of the highest term, or once all three state a later term. The waiting node puts that term in its probes. A voter that receives a probe refuses earlier leaders before it reports its log, and checks that again after each flush. The messages are unchanged.
Requiring all four reports was rejected: five voters would then tolerate no more restarts than three.

**Test.** `RestartGateTest.timeAloneDoesNotOpenTheGateWhileTheLeaderIsSilent`, `opensWithoutTheLeaderOnceThreeVotersHaveFencedItsTerm`, and `RpcGuardTest.deposesALeaderThatARestartedVoterHasFenced`. `RatisLogTest.restartedVoterOfFiveEndsTheTermOfALiveLeaderThatItCannotReach` shows that the term ends and the gate opens. The older test of the settling time now has the leader among its reports.

**Cost.** One election when a voter restarts and cannot reach the leader. Voters of 0.2.0 ignore the fence, so beside them the gate waits for a leader's report. [Votes of the previous process](forgotten-vote-elects-second-leader.md) and [a second old disk](two-old-disks-of-five-lose-entries.md) needed fixes of their own.
