# An initial merge load hid a compacted delete

**Found by** an independent tester of the gate's fixes.

**Symptom.** After a current initial merge load, a replace load of an older export served a key whose delete was compacted, and the promotion passed.

**Cause.** The gap ended with the newest snapshot's time, which the merge load had set.

**Fix.** Like a late start, it depends only on the date of the served export.

**Test.** `UnknownStartContinuityTest.initialMergeLoadDoesNotEndTheCompactionGapOfAnOlderSnapshot`.
