# A Parquet page that failed its checksum was loaded

**Found by** an independent tester of file input and training sets.

**Symptom.** A file with a flipped bit in a checksummed page was loaded, and the wrong value was served.

**Cause.** DuckDB does not verify page checksums.

**Fix.** `PageChecksums` verifies the pages of the columns that are read or copied, before any row is used.

**Test.** `ParquetLoadTest.pageThatFailsItsChecksumIsRefused`.

**Cost.** Checksummed columns are read once more, on one thread. Other files cost one page header for each column and row group.
