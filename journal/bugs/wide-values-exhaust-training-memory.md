# Wide values exhausted the memory of `training-set`

**Found by** an independent test of training sets.

**Symptom.** 100,000 labels with an embedding of 3,072 elements failed in DuckDB.

**Cause.** Row groups were sized by the number of features, and DuckDB holds whole groups in memory.

**Fix.** They are sized by the mean size of a row.

**Test.** `TrainingSetBuilderTest.rowGroupsOfWideRowsAreShort`.
