# `training-set` failed in a locale with other digits

**Found by** an independent tester of file input and training sets.

**Symptom.** DuckDB did not find a column under ar_SA.

**Cause.** SQL was formatted with `%d`, which uses the locale's digits.

**Fix.** Numbers in SQL are formatted with `%s`, also in the row filter of large Parquet files.

**Test.** `TrainingSetBuilderTest.digitsOfTheLocaleDoNotMatter`, `ParquetLoadTest.readsEachRowOfALargeFileOnce`.

**Cost.** None.
