# The repeat of a correction that the registry never recorded replaces later rows

**Found by** an independent tester of [repeated corrections](../repeated-corrections.md).

**Symptom.** `push --overwrite` failed in a registry outage and advised "To retry safely". The repeat with its key replaced a row that was written in between.

**Cause.** `RecordCorrection` was not committed, so the first attempt wrote nothing and the repeat opened a new correction.

**Fix.** The errors of the CLI, Java and Python name the key with the prefix `repeat-of:`. The client sends such a key with an expected epoch that no registry has, so it gets the key's first reply or a refusal.
The registry's rules are unchanged, and no clock is involved. A gateway of 0.2.0 would take a prefixed key for a new one, so the CLI adds the HTTP field `repeat`, which that gateway refuses.

**No fix is possible for a caller that repeats its own key without the prefix.** The cluster's state and the request then equal those of a history without the first attempt, in which the correction must replace the row.
The tester's script does that, and passes only once it uses the key that the error names.

**Rejected.** A creation time in generated keys, which leaves a window as long as the permitted age plus the clock error.

**Test.** `FailedCorrectionTest.repeatOfAnUnrecordedCorrectionWithItsGeneratedKeyIsRefused` and `repeatOfARecordedCorrectionWithItsGeneratedKeyIsSent`; in Python, `test_repeat_with_the_key_of_the_error_keeps_later_writes`.
`FailedCorrectionTest.unmarkedRepeatOfAnUnrecordedCorrectionIsNotSent` shows the repeat without the prefix, and is expected to fail.

**Cost.** The repeat of an unrecorded attempt is refused even if nothing was written in between.
