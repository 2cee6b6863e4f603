# Partition values of Delta and Iceberg tables were misread

**Found by.** About 110 constructed tables, read with the JVM's time zone set to New York.

**Symptom.** Delta: an empty partition value, which means null, was loaded as an empty string, or refused for other types. `2027-03-14 02:30:00` was loaded as 03:30.
Iceberg: a `timestamp_ns` partition value arrived as a number, and was refused without `--epoch-unit`.

**Cause.** Delta Kernel 4.4.1 does not treat an empty value as null, and its result for a timestamp depends on the JVM's zone. Iceberg's `IdentityPartitionConverters` does not convert nanoseconds.

**Fix.** `DeltaReader` parses partition values itself, and `IcebergReader` converts that type.

**Test.** `DeltaReaderTest.partitionValueFollowsTheProtocol`, `IcebergReaderTest.partitionValueInNanosecondsIsATimestamp`.

**Still refused.** An Iceberg equality delete on a column that was dropped since, and a Delta `timestamp` column whose Parquet type is not adjusted to UTC.

**Binary values.** An independent test found that delta-rs writes the bytes `abc` as the 18 characters `\u0061\u0062\u0063`, and reads those characters back. Spark writes the plain bytes. A value of that form is therefore ambiguous, and is refused (`DeltaReaderTest.escapedBinaryPartitionValueIsRefused`).
