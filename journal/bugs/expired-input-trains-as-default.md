# An expired input was trained on as its default

**Found by** an independent test of the history.

**Symptom.** Between a row's expiry and its removal, a request feature was `STALE` in serving and `PRESENT`, with its default, in training.

**Cause.** Training took a row for absent from its expiry on, by its event time. Stores remove it up to an hour later, by its order time.

**Fix.** The history records each removal; see [the decision](../history-records-removals.md). Files and the segments of 0.4.0 have no removals, so there the row is `INCOMPLETE` until its scan must have ended, and `NOT_FOUND` afterwards. With files that applies only to the inputs of request views.

**Test.** `KeyTimelineTest.anExpiredRowIsServedUntilItsRemoval` and the two tests after it, `RequestJoinTest`, and the expiring rows of `HistoryScenario`.

**Cost.** The history holds each expired key once more. `Commit` has the new field `removedKeys`, and `Segment` has `hasRemovals`.
