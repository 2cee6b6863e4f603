# Bug: old-initial-load-ends-later-gap

**Found by** an independent tester of the rollback gate.

**Symptom.** An initial load without `--as-of` ended a gap that was later than its snapshot.

**Cause.** The first load was dated by its seal.

**Fix.** It is dated by its newest event time, as is any snapshot of a source with sessions. An initial load that follows a stream is judged like a later load.

The first attempt used the estimate of later loads. It passed its unit test and failed on a cluster: a heartbeat during the load made the load's event times count as streamed at that moment.

**Test.** `ContinuityTest.initialLoadKeepsAGapThatIsLaterThanItsRows`, `initialLoadEndsOnlyTheSilenceBeforeItsSnapshot`.

**Cost.** From cluster version 3 on, such a snapshot with old event times needs `--as-of` to end a gap.
