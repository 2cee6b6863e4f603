# Bug: feeder-gap-not-inherited

**Found by** an independent tester of the rollback gate.

**Symptom.** With `max_lag: never`, records that expired unread after a column was added gave the old generation no gap.

**Cause.** The stopped node's open session counted as running for ever, so the feeder's gaps were discarded.

**Fix.** Liveness plays no part: a skipped range is missing until it is delivered.

**Test.** `InputContinuityTest.feederSkipIsAGapWithMaxLagNever`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
