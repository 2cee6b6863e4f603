# Unused column-mapping metadata turned Delta partition values into nulls

**Found by** an independent test of tables, before the release.

**Cause.** The new parsing of partition values looked each up by its physical name, although a table without column mapping stores it under the logical one.

**Fix.** The physical name counts only in the mapping modes `name` and `id`.

**Test.** `DeltaReaderTest.physicalNameIsIgnoredWithoutColumnMapping`.
