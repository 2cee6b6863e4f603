# Equality deletes on a `fixed` column removed one row for each delete file

**Found by** an independent test of tables.

**Cause.** Iceberg's delete loader keeps shallow copies of records whose byte array the reader reuses.

**Fix.** A table with such deletes is refused, and the message says to compact it. The method that would have to copy the arrays is private to the library.

**Test.** `IcebergReaderTest.equalityDeletesOnAFixedColumnAreRefused`.
