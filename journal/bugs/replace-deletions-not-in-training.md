# A key that a replace load deleted was PRESENT in a training set

**Found by** an independent tester of file input and training sets.

**Symptom.** Serving returned `NOT_FOUND` for a key that the second snapshot lacked, and the training row had the first snapshot's value.

**Cause.** A history was one merge of all files, and nothing could state that a file is a snapshot. The files alone do not tell: the case's control
loads the same files as merges.

**Fix.** `--snapshot` names the files of one replace load. They rank at its as-of time, above a delete of every key. The case passes in a copy whose
replace run gives the two files as `--snapshot`.

**Test.** `TrainingSetBuilderTest.snapshotReplacesTheRowsUpToItsAsOfTime`, which replaces the expected failure that had no way to name snapshots.

**Cost.** A snapshot is read twice. A user who gives snapshots as `--source` still gets a merge.
