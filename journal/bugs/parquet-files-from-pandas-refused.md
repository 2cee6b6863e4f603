# Three ordinary Parquet files from pandas were refused

**Found by** an independent tester of file input and training sets.

**Symptom.** A file named `.parquet.gz`, a column with `Timestamp.max` and an unnamed label each failed with a wrong cause.

**Cause.** The file was unzipped before its format was known, DuckDB reads the bounds of nanoseconds as infinity, and the empty name reached SQL.

**Fix.** The format is decided first, the bounds are read as times, and an unnamed label is dropped as in CSV.

**Test.** `ParquetLoadTest.boundsOfNanosecondsAreLoadedButNotCopiedWithAZone` and `fileWithGzipPagesMayBeNamedGz`. The unnamed label has no test.

**Cost.** DuckDB's own infinity in a nanosecond column loads as the year 2262.
