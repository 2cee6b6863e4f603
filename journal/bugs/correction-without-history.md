# A correction could bypass the history

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** `overwriteAsync` with the current epoch replaced a newer row, and the history had no entry.

**Cause.** Nothing checked that an epoch which the caller states came from a recorded correction. gRPC's `correction_epoch` had the same gap.

**Fix.** A client or gateway remembers the corrections that it has recorded, by source and caller. For any other epoch it records the rows before it sends them.

**Test.** `RepeatedWriteTest.correctionWithAnEpochThatNoCorrectionHasAppearsInTheHistory`.

**Cost.** A correction whose parts reach several gateways has an entry for each. A program that speaks the wire protocol itself with a writer token can still omit the entry.

**Rejected.** A check at the store: every correction would add its epoch to the image, and a bounded list would refuse slow corrections.

[One mechanism](../repeated-corrections.md) later replaced this fix at cluster version 3.
