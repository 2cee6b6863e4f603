# A correction superseded a later write with the same event time (as designed)

**Found by** an independent tester.

**Symptom.** The write had a newer `_created_time`, and was counted as superseded. The documents did not state that. Release 0.2.0 behaves alike.

**Cause.** A correction ranks above every ordinary row up to its position, because a replay gets a new created time and a store cannot tell a default one from an explicit one. That holds also if the key had no row, because the bad row may still be in flight.

**Fix.** The documents state the rule. The order is unchanged, because a replay would otherwise undo a correction.

**Test.** `CorrectionTest.correctionReplacesANewerRowAndSurvivesItsReplay`, whose replay has a newer created time.

**Why no order is right for both.** Take the requests x=1, a correction to 2, and x=3, all with one event time and rising created times. The third is a restatement if the producer was fixed, and must lose if the same faulty job
ran again and set `_created_time` to the present. The requests are equal, so a store must choose, and the promise that a replay undoes no correction decides. The writer learns of it from `superseded_row_count`, and can send a correction.
