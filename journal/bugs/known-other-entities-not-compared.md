# A rerun of a load hid a restatement with other entities

**Found by** the list of known limits, reproduced by an independent test.

**Symptom.** The rollback passed, and served five deleted keys.

**Cause.** One reload of the target excused any number of the other's.

**Fix.** The reloads under one as-of time are counted. Dropping the excuse altogether would refuse a job that reruns into both generations. If both were reloaded equally often from different files, nothing can show it.

**Test.** `KeyGateTest.rerunOfALoadDoesNotHideARestatementWithOtherEntities`.

**Cost.** None. The count covers the archived versions, so it ends with the rollback window.
