# A late clock reply stalled writes for as long as a cut had lasted

**Found by** simulator seed 80000836.

**Symptom.** After a cut between a store node and a registry node had healed, the first writes to two shards did not end within 30 s.

**Cause.** Queries that the cut had held were answered 32 s late, while the node was idle. They were its only samples, so it scheduled the next entries 32 s ahead.

**Fix.** A reference is chosen only if its interval is narrower than the existing reply timeout. Otherwise the entry commits without a schedule.

**Test.** `ReferenceClocksTest.referenceWhoseOnlyReplyWasDelayedIsNotChosen`. It was not run on real processes.

**Cost.** None.
