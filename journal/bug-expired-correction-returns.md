# An expired row returns after it was `NOT_FOUND` (open)

**Found by** simulator seed 120012426 at fe881f27.

**Symptom.** Key 2 of `sim_logins@1` got a correction dated at 4.15 s, which was acknowledged at 11.1 s under a retention of 4 s. A read at 12.8 s gave `NOT_FOUND`. The retention was removed between 13.1 and 15.2 s. A scan that began at 15.1 s returned the row, and a read at 19.9 s gave it as `STALE`. The run has a reshard and replaced disks.

**Cause.** Unknown.

**Fix.** None was attempted, for lack of time.

**Test.** `SimulationTest.expiredRowStaysRemovedWhenTheRetentionEnds` is expected to fail.

**Cost.** None.
