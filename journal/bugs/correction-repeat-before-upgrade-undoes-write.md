# Before a cluster upgrade, the repeat of a failed correction undid later writes

**Found by** the developers, as a limit of the fix for [failed-correction-repeat-undoes-write](failed-correction-repeat-undoes-write.md).

**Cause.** A primary of 0.2.0 replaces any row that lacks the correction's trailer, and records no arrivals.

**Fix.** Below cluster version 3 the client fetches the current epoch first. A correction whose epoch is not later is a repeat. It is refused with `CONFLICT`, unless this client has seen the correction succeed.

**Test.** `CreatedTimeTest.repeatOfAnUnfinishedCorrectionIsRefusedBeforeTheClusterUpgrade`, which was not run before the fix. With a registry node of 0.2.0, the repeat got status 409 and the later rows stayed.

**Cost.** Until the upgrade, the repeat of a successful correction is refused at another gateway too. A gateway or Java client of 0.2.0 keeps the bug until then.
