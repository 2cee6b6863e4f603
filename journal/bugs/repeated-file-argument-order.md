# A file that was named last lost its ties

**Found by** an independent tester of file input and training sets.

**Symptom.** `load export export/fix.csv` served the uncorrected row.

**Cause.** A file kept the position of its first occurrence.

**Fix.** A file that is an argument itself has that position. Always taking the last occurrence would break `load export/old.csv export` instead.

**Test.** `InputAccountingTest.fileThatIsNamedItselfHasThatPositionAlthoughADirectoryCoversIt`.

**Cost.** None.
