# A truncated Iceberg manifest loaded as fewer rows

**Found by** an independent test of tables. A replace load then deleted the other 300 of 1,000 keys.

**Cause.** Avro takes a truncated block for the end of its file, and the reader dropped the lengths that the table states.

**Fix.** Each Avro file must have its stated length, or [else](moved-iceberg-table-is-refused.md) its stated number of records. No file states that of the manifest list, so it must name at least as many files as the snapshot's summary counts.

**Test.** `IcebergReaderTest.truncatedFileIsRefusedByName` cuts each of the four kinds at every length after its header.

**Cost.** One request for each file's size. A table of format version 1 may lack the counts, and its manifest list is then not checked.
