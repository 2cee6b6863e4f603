# Before the upgrade, an expired correction can take effect later (open)

**Found by** the developer of [the fix for cluster version 3](expired-correction-returns.md), as its remainder.

**Symptom.** A delayed copy of a correction that was ignored as expired is saved after the retention is lengthened.

**Cause.** The image of cluster version 2 has neither open corrections nor the epoch of a retention's change, so the copy equals a new correction.

**Fix.** None. That image must stay readable by 0.2.0. Applying the floor to all corrections would drop new ones that 0.2.0 accepts.

**Test.** `SweeperTest.copyOfAnExpiredCorrectionStaysIgnoredBeforeTheUpgrade` is expected to fail.
