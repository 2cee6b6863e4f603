# Bug: expiry-of-missed-rows-ends-lag

**Found by** an independent tester of the rollback gate.

**Symptom.** After the missed rows had expired in the newer generation, one write to both opened the gate.

**Cause.** A clean comparison ended the lag, although the missed rows were no longer there to compare.

**Fix.** A clean comparison ends no record whose oldest row is below the other generation's retention floor, unless it is below the target's too.

**Test.** `ProducerMoveContinuityTest.rowInBothGenerationsDoesNotReplaceMissedRowsThatHaveExpired`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
