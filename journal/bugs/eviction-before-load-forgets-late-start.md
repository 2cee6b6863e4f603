# An eviction before the first load forgot a late start

**Found by** the gate's oracle, at seed 1652.

**Symptom.** A session started late, closed and was evicted. The first load then had an older export, and there was no gap.

**Cause.** An eviction kept only the gaps of earlier loads.

**Fix.** Without a load, it keeps the start as that of a stream without positions.

**Limit.** If the generation had a load at the eviction, a still older export is not compared with that start.

**Test.** `UnknownStartContinuityTest.evictionBeforeTheFirstLoadKeepsALateStart`.
