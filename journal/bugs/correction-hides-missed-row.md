# A correction ended the lag for a missed row

**Found by** an independent tester of the rollback gate.

**Symptom.** The older generation held an old correction of a key, and missed a later row. Correcting that row in the newer generation let the rollback pass.

**Cause.** Any two corrections of a key counted as equal.

**Fix.** They do so only if the other generation's states an event time at most 5 s after the target's.

**Test.** `TableComparisonTest.correctedRowIsMissedUntilTheTargetsCorrectionHasItsEventTime`.

**Cost.** A correction of both generations must state the same event time in each.
