# An undeclared Protobuf field rejected its record

**Found by** an independent tester of the Kafka connector.

**Symptom.** 200 of 400 records with a list of `google.type.DayOfWeek` were rejected, although the source did not declare the field.

**Cause.** The placeholder for a type of an unregistered import is a message, and the whole record was parsed with it.

**Fix.** `ProtobufReader` skips undeclared fields by their wire type. The three enums of `google/type` are known without a reference.

**Test.** `RecordParserTest.undeclaredProtobufFieldsAreNotParsedAndCommonEnumsNeedNoReference`.

**Cost.** A second pass over a record's tags, which was not measured.
