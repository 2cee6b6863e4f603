# A training set ignored a snapshot without a newer time

**Found by** an independent tester of the gate's fixes.

**Symptom.** The second snapshot lacked the newest row of the first. Serving gave `NOT_FOUND`, and training the deleted value.

**Cause.** Snapshots were ordered by the times in their files, which fell.

**Fix.** The options give the order. A snapshot whose time precedes the previous one is refused, because the time of its load is unknown.

**Test.** `TrainingSetBuilderTest.snapshotWhoseTimesPrecedeThePreviousOneIsRefused`. `snapshotReplacesTheRowsUpToItsAsOfTime` now names its snapshots in order.

**Cost.** Such a snapshot needs a stated time.
