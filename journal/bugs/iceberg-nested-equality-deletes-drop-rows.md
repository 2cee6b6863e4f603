# Equality deletes on a field of a struct deleted every older row

**Found by** an independent test of the fix for [deletes on a `fixed` column](iceberg-equality-deletes-of-fixed-key-are-lost.md).

**Cause,** inferred from the results. The library projects the field as a top-level column, which is null in both the data and the delete file.

**Fix.** Such a table is refused, with the advice to compact it.

**Test.** `IcebergReaderTest.equalityDeletesOnANestedColumnAreRefused`.
