# A starved registry node reported a failure of its disk

**Found by** the repetitions for [lost-reply-stalls-new-leader](lost-reply-stalls-new-leader.md).

**Symptom.** On saturated CPUs, members stopped with "Ratis could not save" their term on a healthy disk.

**Cause.** Two successive samples of an unsaved term without a temporary file counted as a failed save.

**Fix.** The sampling is gone. `GuardedTermFile` passes each save through `GroupStorage`, so only its exception stops the node, and the message names the cause.

A candidate saves under another lock than a voter. By Ratis's source, two saves could therefore share the temporary file, or the older could come last and erase a vote. Saves now run one at a time, and an outdated one is skipped. That race was not seen on real processes.

**Failed attempt.** One sample under the division's lock made three tests time out in each of two runs, because a candidate holds that of `LeaderElection.ServerInterface`.

**Test.** `StarvedElectionTest.termThatIsAboutToBeSavedIsNoDiskFailure` and `delayedSaveOfACandidateDoesNotEraseALaterVote`. `TornWriteTest.memberStopsWhenItCannotSaveItsTerm` covers a real failure.

**Cost.** Reflection on three private fields of Ratis. A version without them fails at the node's start.
