# A corrected export is no progress if it is dated before the undone one (open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** An older snapshot undoes a bad export. The corrected export lacks its newest row, and the source keeps lagging.

**Cause.** [The fix for reloaded exports](bug-reloaded-export-ends-later-gap.md) restores progress only for an equal date.

**Fix.** None, for lack of time. The earlier fix stays, because its bug opened the gate.

**Test.** `OldSnapshotContinuityTest.correctedExportThatIsDatedJustBeforeTheUndoneOneEndsTheLag`, expected to fail.
