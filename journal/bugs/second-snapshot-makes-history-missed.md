# A second snapshot turned the initial load's keys into missed rows

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** After the second daily load of both generations, a rollback was refused for unchanged old keys that only the newer one had.

**Cause.** [The fix for pushed keys](pushed-keys-count-as-initial-load.md) tested created times, which each load renews.

**Fix.** That test skips the rows of a snapshot. So an old key that a later snapshot adds [is not missed](backdated-new-key-counts-as-history.md).

**Test.** `TableComparisonTest.historyThatALaterSnapshotRepeatsIsNotMissed`.
