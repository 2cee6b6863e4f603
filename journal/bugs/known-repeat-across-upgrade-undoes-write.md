# A keyed write to 0.2.0 that is repeated after the upgrade undoes a later write

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** The repeat replaced a later write of the same event time.

**Cause.** Release 0.2.0 kept idempotency keys only in the memory of one gateway.

**Fix.** None is possible. No file of 0.2.0 has the key, and the stored row does not name its request, so the repeat is identical to a new write. The upgrade's steps say not to retry earlier writes.

**Test.** `UpgradeEndToEndTest.repeatOfAKeyedWriteKeepsALaterWrite` is expected to fail.

**Cost.** None.
