# A write that an erasure dropped left the older row readable

**Found by.** Simulator seed 60, P3, after an unrelated change of its history.

**Symptom.** An erasure had reached a primary, but its sweep had not. A write of the key was acknowledged and dropped, and the next read returned the row from before that write.

**Cause.** The router dropped an erased row without looking at the stored one.

**Fix.** The write's entry removes the key's erased row from the served and the staged table, or leaves its placeholder, as the sweep would.

**Test.** `SweeperTest.writeThatAnErasureDropsRemovesTheOlderRowBeforeTheSweep`.

**Cost.** Two lookups for each write that an erasure drops.
