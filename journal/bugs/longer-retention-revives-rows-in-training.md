# A longer retention revived expired rows in training

**Found by** an independent test of the history.

**Symptom.** After a retention was lengthened, labels got rows as `PRESENT` that the stores had removed.

**Cause.** Training derived expiry from the manifest's retention, which is the present one.

**Fix.** That of `expired-input-trains-as-default`: the history records removals. In the segments of 0.4.0, a row that an earlier retention may have removed is `INCOMPLETE`.

**Test.** `KeyTimelineTest.withoutRecordedRemovalsAnExpiredRowIsUnknownUntilItsScanIsOver` and `anExpiredRowIsServedUntilItsRemoval`.
