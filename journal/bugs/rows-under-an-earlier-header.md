# CSV rows above a second header were skipped as a title

**Found by** an independent tester of file input and training sets.

**Symptom.** A file that was appended to after a column was added loaded 10 of 100 rows.

**Cause.** Lines above the header were judged by the columns of the later header.

**Fix.** A line above the header that names all key and time fields is refused, unless the header follows it directly.

**Test.** `InputAccountingTest.rowsUnderAnEarlierHeaderAreRefused`.

**Cost.** None.
