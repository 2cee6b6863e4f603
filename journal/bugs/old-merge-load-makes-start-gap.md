# Merging an old row makes a gap before the start of a stream

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A node starts above offset 0, and a current initial load follows in merge mode. After a merge of one row from yesterday, a rollback is refused with a gap of one day.

**Cause.** [The check of late starts](first-stream-starts-after-snapshot.md) uses the oldest merge load, and an initial load that followed a stream covered only its own date.

**Fix.** An initial load covers all earlier time in either order. Without a required one, the first load counts as such if it precedes every stream or states its as-of time.

**Test.** `StreamStartContinuityTest.oldMergeLoadAfterACurrentInitialLoadLeavesNoGap`.

**Cost.** None.
