# Records whose schema is in another context were dropped

**Found by** an independent tester of the Kafka connector.

**Symptom.** 200 of 400 records were rejected with "no schema with id 7".

**Cause.** Confluent's registry searches other contexts only if the request names a subject.

**Fix.** Requests name `TOPIC-value` or `TOPIC-key`, and schemas are cached by id and subject. By the registry's source, an id that is not under that
subject is still found in the default context. References take the context of the reply's subject.

**Test.** `RecordParserTest.schemaAndItsReferencesAreFoundInTheContextOfTheSubject`, against a mock.

**Cost.** None known.
