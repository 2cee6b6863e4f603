# Bug: erased-newest-row-blocks-rollback

**Found by** the independent tester of [the complete comparison](../complete-comparison.md).

**Symptom.** The only missed row was erased, so both generations were equal, but the rollback stayed refused.

**Cause.** The registry also compared the newest event times, which no erasure or correction lowers, and that overrode a clean comparison.

**Fix.** A complete comparison reports the newest row that the target lacks, and the registry uses no later time.

**Test.** `ProducerMoveContinuityTest.completeComparisonOverridesTheTimeOfANewestRowThatWasErased`.

**Cost.** One more field in status messages. Generations with different entities still need a later row or snapshot.
