# `Timestamp.max` became the year 294247 in a file without statistics

**Found by** the fix of `label-timestamp-max-becomes-year-294247`, as its limit.

**Symptom.** A zoned label column in nanoseconds changed silently.

**Cause.** DuckDB reads that value as infinity, and only the statistics were checked.

**Fix.** The values of such a column are checked too.

**Test.** `TrainingSetBuilderTest.greatestZonedTimeIsRefusedWithoutStatisticsToo`.

**Cost.** One more read of each such column.
