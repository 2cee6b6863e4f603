# A snapshot after a longer retention served deleted rows again

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A short retention removed all rows and tombstones. After it was lengthened and the last snapshot loaded, deleted keys were served, and
the replay of their deletes was ignored.

**Cause.** The registry accepted an as-of time before `expiredBeforeMicros`.

**Fix.** The check of [old-snapshot-drops-writes](old-snapshot-drops-writes.md) includes that floor. It is repeated at the seal, because the
retention can change during a load.

**Test.** `DataChangeTargetTest.loadFailsIfAnEarlierRetentionRemovedTheWritesSinceItsAsOfTime`. The last load of the simulator's scenario is 7 days
old. If that is refused, the scenario checks the time that the refusal names and loads as of it. `DataChecker` reports a load that was sealed below the floor.

**Cost.** Older rows return only with a snapshot that is complete up to the floor.
