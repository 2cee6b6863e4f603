# A zoned label of `Timestamp.max` became the year 294247

**Found by** an independent tester of file input and training sets.

**Symptom.** The label changed without a warning.

**Cause.** DuckDB reads that value as infinity, and writes it in microseconds.

**Fix.** A column whose statistics have such a bound is refused, with the conversion that avoids it.

**Test.** `ParquetLoadTest.boundsOfNanosecondsAreLoadedButNotCopiedWithAZone`.

**Cost.** A file without statistics is not checked.
