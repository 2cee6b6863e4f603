# A Protobuf schema that only re-exports a file rejected every record

**Found by** [a comparison with Confluent's source](../kafka-assumptions.md).

**Symptom.** With a schema that consists of one `import public`, the parser rejected a valid record as not matching it.

**Cause.** The serializer counts message indexes in the imported file, and Genlock counted them in the empty one.

**Fix.** `ProtobufReader` uses the imported file.

**Test.** `RecordParserTest.schemaThatOnlyImportsAFilePubliclyHasThatFilesMessages`.

**Cost.** None.
