# A starved registry node reports a failure of its disk (open)

**Found by** the repetitions for [lost-reply-stalls-new-leader](bug-lost-reply-stalls-new-leader.md).

**Symptom.** On saturated CPUs, members stopped with "Ratis could not save" their term on a healthy disk.

**Cause.** Two successive samples of an unsaved term without a temporary file count as a failed save.

**Fix.** None. One sample under the division's lock was tried, and made three tests time out in each of two runs. A follower changes and saves its term under that lock, but a candidate holds that of `LeaderElection.ServerInterface`.

**Test.** `StarvedElectionTest.termThatIsAboutToBeSavedIsNoDiskFailure` is expected to fail.

**Cost.** None.
