# Bug: retired-middle-generation-forgotten

**Found by** an independent tester of the rollback gate.

**Symptom.** The rows missed from a retired second generation were forgotten once those of the third were replayed.

**Cause.** The registry kept one record of missed rows, which the third generation overwrote.

**Fix.** It keeps one record per other generation.

**Test.** `ProducerMoveContinuityTest.rowsMissedFromARetiredGenerationOutlastTheReplayOfALaterOne`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
