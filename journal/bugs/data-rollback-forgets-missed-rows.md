# Bug: data-rollback-forgets-missed-rows

**Found by** an independent tester of the rollback gate.

**Symptom.** `source rollback --to` over two versions did not bring back the lag that the undone load had ended.

**Cause.** The only copy of the record was in the proofs of the version that the rollback skipped.

**Fix.** The load sets the record aside. It counts again under any older snapshot. The first fix turned it into a hidden gap, which [no comparison could end](undone-loads-leave-false-gap.md).

**Test.** `DataVersionContinuityTest.lagBehindARetiredGenerationReturnsWithARollbackOfSeveralVersions`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
