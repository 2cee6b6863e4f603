# Before `cluster upgrade`, the repeat of a failed part of a correction undid a later write

**Found by** an independent tester of [repeated corrections](../repeated-corrections.md).

**Symptom.** At cluster version 2, a gRPC request with `correction_epoch` failed in an outage. Its repeat with the same key replaced a later row.

**Cause.** Only `CorrectionRecorder.recordCorrection` refused a repeat, and a request that states its epoch does not call it.

**Fix.** Below version 3, a client keeps the keys of its last 1,024 parts that were sent and not saved, and refuses their repeats with `CONFLICT`.
A repeat [at another gateway](correction-part-repeat-at-other-gateway.md) was fixed later.

**Test.** `FailedCorrectionTest.repeatOfAFailedPartIsRefusedBeforeTheClusterUpgrade`.

**Cost.** Such a part must be sent as a new correction.
