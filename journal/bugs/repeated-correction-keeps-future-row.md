# The advised repeat of a refused correction kept the bad row

**Found by** an independent tester of the latest fixes.

**Symptom.** A key had three rows whose event time and `_created_time` were 50 s ahead. `push --overwrite` was refused, and advised a repeat after that time. The repeat exited 0 with one superseded row, and the bad row stayed served. A replay of the bad row had the same effect.

**Cause.** A regression of the fix for `failed-correction-repeat-undoes-write`, which took a row for a later write if its created time followed the first attempt.

**Fix.** The store records which rows [arrived after the correction](../repeated-corrections.md), and ignores created times. The refusal advises a new key, because the producer's rows up to its stop follow the first attempt.

**Test.** `RepeatedWriteTest.repeatOfACorrectionThatSavedNothingReplacesAReplayedRow`, which failed first, and `RepeatedCorrectionTest`. Two tests made a first attempt fail by stating an invalid epoch.
A key now keeps its first epoch, so they record the attempt without sending it.

**Cost.** See [repeated corrections](../repeated-corrections.md#cost).
