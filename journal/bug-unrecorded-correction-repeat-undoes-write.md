# The repeat of a correction that the registry never recorded replaces later rows (open)

**Found by** an independent tester of [repeated corrections](repeated-corrections.md).

**Symptom.** `push --overwrite` failed in a registry outage and advised "To retry safely". The repeat with its key replaced a row that was written in between.

**Cause.** `RecordCorrection` was not committed, so the first attempt wrote nothing and the repeat opened a new correction.

**Change.** The errors of the CLI, Java and Python, and the docs, now state this. The behaviour is the same.

**Is a fix possible?** Not for a caller's own key: the cluster's state and the request equal those of a history without the first attempt, in which the correction must replace the row.
For a generated key it is: the key could contain its creation time, and the registry could refuse an unknown key that is old.
That needs a key format in three clients, and leaves a window as long as the permitted age plus the clock error. It was not attempted.

**Test.** `FailedCorrectionTest.repeatOfAnUnrecordedCorrectionWithItsGeneratedKeyIsRefused` is expected to fail. `errorStatesThatTheRepeatOfAnUnrecordedCorrectionIsNew` checks Java's message.
