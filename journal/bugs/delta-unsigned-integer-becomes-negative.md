# An unsigned integer of a converted table became negative

**Found by** an independent test of tables: 4,000,000,000 was served as -294,967,296.

**Cause.** `convert_to_deltalake` keeps the files, and declares a `uint32` column as `integer`. The library ignores the file's annotation.

**Fix.** A negative value of a column that its file annotates as unsigned is refused, in Iceberg tables too. Widening it would give a value that the table's own type cannot hold, and delta-rs refuses it as well.

**Test.** `DeltaReaderTest.unsignedIntegerBeyondTheTablesTypeIsRefused`.
