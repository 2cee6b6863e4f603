# Bug: replace-deletes-without-as-of-not-compared

**Found by** the independent tester of the fix of [replace-deletes-not-compared](replace-deletes-not-compared.md).

**Symptom.** An export that only dropped 40 keys was loaded into the newer generation without `--as-of`. A rollback onto the older one passed, and served them.

**Cause.** The delete was dated at the load's as-of time. That defaults to the newest event time, so it was not after the target's own snapshot, which counted as having decided those rows.

**Fix.** Loads are ordered by their data version numbers. A later load's missing key deletes the row of an earlier load, whatever the as-of times.

**Test.** `GenerationComparisonTest.deletesOfASnapshotWithoutALaterAsOfTimeAreMissed`.

**Cost.** Loading an older snapshot into one generation can make another lag, until that is loaded too or the load is rolled back. Generations with different entities still need a later as-of time.
