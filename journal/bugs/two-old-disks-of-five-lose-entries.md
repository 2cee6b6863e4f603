# Two old disks of five voters confirmed each other

**Found by** a developer who compared the restart gate with P1, which assumes only that a majority of the disks is intact.

**How it showed.** Voters 0, 1 and 2 of a real Ratis group committed an entry. With 0 down, 1 and 2 restarted from earlier copies, and the four running voters elected a leader without that entry.

**Cause.** The gate counted every restarted voter as an intact disk, although that voter's own gate was still closed.

**Fix.** Unless all voters answer, only those count whose gates are open. In a group of five or more, a node omits itself from the voters in its report until then, which 0.2.0 also reads as a disk that is not intact.

**Test.** `RatisLogTest.twoOldDisksOfFiveDoNotConfirmEachOther`.
`fourOfFiveRestartedVotersEndTheTermOfALeaderThatStaysDown` required the unsafe outcome, because four restarted voters cannot tell whether two of them are copies. `restartedVotersOfFiveRejoinInTurnWhileTheLeaderStaysDown` replaces it.
The reviewer of that change found that the new test never reaches the term fence, because the survivors elect a leader first. `restartedVoterOfFiveEndsTheTermOfALiveLeaderThatItCannotReach` does, and fails without the fence.

**Cost.** Availability. With one of five voters down, two that restart at once wait until it returns or is replaced, or until an operator vouches for enough disks that three gates are open. So does a group that has lost power and lacks one voter, which needs `--vouch-for-disk` on three nodes (`fourRestartedVotersOfFiveResumeOnceAMajorityIsVouchedFor`). The docs and the log first named one node, which an independent reviewer found insufficient. Three voters have always waited in that case.
