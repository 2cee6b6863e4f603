# Commits undid the correction of cluster time

**Found by** an independent tester of the core.

**Symptom.** After all wall clocks were set back under writes, cluster time fell back by 5% of the elapsed time instead of 50%.

**Cause.** Each applied entry raised the offset to its time, also if this clock had given it that time before a correction.

**Fix.** Only a time that the clock has not shown yet raises the offset. The first offset starts from the last committed time, so that the clock does not stand still.

**Test.** `ClusterClockTest.ownCommitsDoNotUndoACorrection` and `advancesFromACommittedTimeThatIsAheadOfAllWallClocks`.

**Cost.** None.
