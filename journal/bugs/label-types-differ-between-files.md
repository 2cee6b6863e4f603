# Labels were rounded when the entity files differed in a column's type

**Found by** an independent tester of file input and training sets.

**Symptom.** The decimal 19.99 became 20, and two int64 ids became one float.

**Cause.** DuckDB's `union_by_name` casts to a common type that need not hold the values.

**Fix.** `ParquetLabels` takes the first of the files' types to which every value converts and back, ignores files in which the column is null, and
otherwise refuses the column by name. Wide decimals and durations are also refused inside structs and maps, as are fastparquet's durations.

**Test.** `TrainingSetBuilderTest.labelsKeepTheirValuesIfTheirTypesDifferBetweenFiles` and `labelsThatNoFileTypeHoldsAreRefused`.

**Cost.** Labels are copied to a table, which can spill to disk. A column with several types is read once more for each.
