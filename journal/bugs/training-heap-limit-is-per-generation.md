# The heap limit of a training set applied to each generation of a source

**Found by** a review of `history-ignores-reapplied-source`.

**Cause.** `RecordedJoin` has one timeline for each generation that its labels fall in, and gave each half of the heap. Two could end in `OutOfMemoryError` instead of the refusal.

**Fix.** They share one `HeapBudget`.

**Test.** `SourceTimelineTest.timelinesOfOneBudgetShareItsLimit`. No test runs a join with a small heap.
