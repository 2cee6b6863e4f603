# Two hung disks hide behind a wait for the layout (open)

**Found by** an independent tester of [the fix for one disk](bug-unsaved-layout-hides-hung-disk.md).

**Symptom.** The disks of both store nodes of a zone hung in a quiet cluster, and a source was added. Neither node was excluded, and writes to their primaries failed after 30 s.

**Cause.** By the code, a primary that waits for its layout appends nothing, so it reports only a slow disk and no stall. `SlowNodeTracker` excludes only outliers, and each of the two is the other's baseline.

**Why it is open.** No fix was built. Treating a zone's slow disks as one outlier would also exclude a whole zone for syncs of 75 ms, and treating a long sync as a stall needs a new threshold.

**Test.** `SavedLayoutTest.zoneThatCannotSaveTheLayoutIsExcluded`, expected to fail.
