# A correction superseded a later write with the same event time (as designed)

**Found by** an independent tester.

**Symptom.** The write had a newer `_created_time`, and was counted as superseded. The documents did not state that. Release 0.2.0 behaves alike.

**Cause.** A correction ranks above every ordinary row up to its position, because a replay gets a new created time and a store cannot tell a default one from an explicit one. That holds also if the key had no row, because the bad row may still be in flight.

**Fix.** The documents state the rule. The order is unchanged, because a replay would otherwise undo a correction.

**Test.** `CorrectionTest.correctionReplacesANewerRowAndSurvivesItsReplay`, whose replay has a newer created time.
