# A damaged Parquet page of a table loaded as a wrong value

**Found by** an independent test of tables.

**Cause.** Only plain Parquet files had their page checksums verified. Delta Kernel and Iceberg read with parquet-java, whose verification is off by default.

**Fix.** `TableFileCheck` runs the check of plain files before a library opens a data file, a delete file or a Delta checkpoint. For a data file it covers only the columns that are read.

**Test.** `damagedPageIsRefusedByName` in `DeltaReaderTest` and `IcebergReaderTest`.

**Cost.** The footer is read twice, and so is each column that has checksums. In S3, each column chunk takes one more request. This was not timed.
