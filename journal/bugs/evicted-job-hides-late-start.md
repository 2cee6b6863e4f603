# An evicted job hides the late start of another writer (open)

**Found by** an independent tester's reading of the gate, and then shown on real processes.

**Symptom.** An unrelated closed session that read from position 0 is evicted by 256 later ones before the first load. Another writer has stated a start an hour after that load's export, and the promotion passed.

**Cause.** By the code, `StartGaps.listIntervalsForEviction` finds no gap without a load, so the evicted session's period covers all inputs.

**Fix.** None was attempted, for lack of time.

**Test.** `UnknownStartContinuityTest.evictionOfAnUnrelatedSessionBeforeTheFirstLoadKeepsALateStart` is expected to fail.

**Cost.** None.
