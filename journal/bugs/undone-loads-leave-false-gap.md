# Bug: undone-loads-leave-false-gap

**Found by** the independent tester of [the complete comparison](../complete-comparison.md).

**Symptom.** A bad snapshot was loaded into two generations seconds apart, and rolled back in both. One kept a gap, although their rows were equal.

**Cause.** The second load had turned the short lag into a hidden gap. It returned with the rollback, and no comparison could end it.

**Fix.** The load sets the record of missed rows aside instead. The rollback brings back the record, which a clean comparison ends.

**Test.** `GenerationComparisonTest.rollbackOfOneBadLoadInBothGenerationsLeavesNoGap`.

**Cost.** One more record per pair of generations.
