# Bug: replace-deletes-not-compared

**Found by** an independent tester of the rollback gate.

**Symptom.** A replace load of the newer generation omitted 40 of 100 keys. A rollback onto the older one passed, and served them.

**Cause.** The comparison visited only keys that the newer generation held, and a replace leaves no tombstone.

**Fix.** The scan also visits the target's keys, and treats one that the other snapshot lacks as a delete at its as-of time.

**Test.** `GenerationComparisonTest.rollbackIsRefusedUntilTheTargetHasTheDeletesOfAReplaceLoad`, `TableComparisonTest.keyThatASnapshotLacksIsMissedUntilTheTargetDeletesIt`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
