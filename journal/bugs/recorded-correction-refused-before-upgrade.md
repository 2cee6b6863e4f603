# Before `cluster upgrade`, a correction was refused after its dry run with `record_key`

**Found by** an independent tester of [repeated corrections](../repeated-corrections.md).

**Symptom.** The first gRPC request without `correction_epoch` failed with `CONFLICT`, although no row had been sent.

**Cause.** Below version 3, a key that the registry knows means that rows may have been sent. The dry run recorded the same key.

**Fix.** Below version 3 the dry run records a derived key. A repeated dry run is still refused.

**Test.** `FailedCorrectionTest.firstPartIsSentAfterItsKeyWasRecordedBeforeTheClusterUpgrade`, which sends the request through another client.

**Cost.** Until `cluster upgrade`, the dry run and the request each have an entry in the history.
