# A corrected export is no progress if it is dated before the undone one

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** An older snapshot undoes a bad export. The corrected export lacks its newest row, and the source keeps lagging.

**Cause.** [The fix for reloaded exports](reloaded-export-ends-later-gap.md) restores progress only for an equal date.

**Fix.** A replace load that is dated up to the undone one is progress at the time at which it would have arrived with the same delay. That is never after the undone one's arrival.

**Test.** `OldSnapshotContinuityTest.correctedExportThatIsDatedJustBeforeTheUndoneOneEndsTheLag`.

**Cost.** None.
