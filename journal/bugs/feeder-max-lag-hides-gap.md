# Bug: feeder-max-lag-hides-gap

**Found by** an independent tester of the rollback gate.

**Symptom.** Pushes to a feeder with `max_lag: 1h` paused for 10 s, and the fed generation with `max_lag: 4s` got no gap.

**Cause.** Shards and surveys joined the periods of pushes under the feeder's `max_lag`.

**Fix.** They join them under the least `max_lag` of the fed generations; each generation then applies its own.

**Test.** `ContinuityTest.pushesToAFeederAreJudgedByTheMaxLagOfTheFedGeneration`, `EntryProducerTest.pushesToAFeederAreJoinedUnderTheCurrentMaxLagOfItsProjection`.

**Cost.** None.
