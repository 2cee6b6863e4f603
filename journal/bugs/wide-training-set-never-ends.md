# A wide training set never ended

**Found by** an independent tester of file input and training sets.

**Symptom.** With 800 features and 150,000 labels, the command wrote over 100 GB of spill data and no output.

**Cause.** DuckDB keeps blocks for each column of a table. With 1,600 columns they exceeded its memory limit, and each append spilled them again.

**Fix.** `TableWriter` keeps the values of each type in one list column, and the output's row groups shrink with its width. Failed attempts: smaller
output row groups alone, one transaction, regular flushes alone, and small row groups in memory. A table on disk with small row groups ended, but its
compression turned 0.0 and -0.0 into each other, even when set to `uncompressed`.

**Test.** `TableWriterTest.wideTableIsNotSpilledRepeatedly`.

**Cost.** A list for each row and type; not measured.
