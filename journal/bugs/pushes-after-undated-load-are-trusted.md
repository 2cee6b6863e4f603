# Pushes after a load without `--as-of` were trusted to continue it

**Found by** the developer of [the check of late starts](first-stream-starts-after-snapshot.md).

**Symptom.** An export from an hour ago is the first load, without `--as-of`, and pushes begin at its seal. The updates of that hour are no gap.

**Cause.** A current export whose newest event is an hour old has the same requests, and the gate assumed that case.

**Fix.** A replace or initial load is dated by its newest event for pushes too, as it was for streams with positions. Repeating the load with `--as-of` states the export's time, and the refusal says so. An old file that is merged into a running stream still changes nothing.

**Test.** `StreamStartContinuityTest.firstPushLongAfterAnExportWithoutAsOfLeavesAGap`. Three tests had asserted that this sequence leaves no gap. They now assert the gap and its end: `ContinuityTest.initialLoadOfHistoricalDataIsProgress`, `initialLoadEndsOnlyTheSilenceBeforeItsSnapshot` and `StreamStartContinuityTest.rollbackOfASnapshotUndoesItsStatementOfAnAsOfTime`.

**Cost.** A pushed source with a finite `max_lag` and historical event times needs `--as-of` in its load.
