# A program could correct rows without an entry in the history

**Found by** the developers, as a limit of the fix for [correction-without-history](correction-without-history.md).

**Cause.** Only the client checked that an epoch was that of a recorded correction.

**Fix.** At cluster version 3 a primary changes rows only for an [open correction](../repeated-corrections.md).

**Test.** `RepeatedCorrectionTest.epochOfNoOpenCorrectionChangesNoRow`. `RepeatedWriteTest.correctionWithAnEpochThatNoCorrectionHasIsRefused` replaces the test that such an epoch gets an entry.

**Cost.** A correction that takes over an hour is refused. A writer of the source can still add rows to another's open correction, whose entry then has too low a row count.
