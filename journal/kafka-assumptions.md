# What the ingest node assumes about Kafka and the schema registry

Checked by reading the sources of `kafka-clients` 4.4.0 and of `confluentinc/schema-registry` at b77c38378e8. No real schema registry was run, and the broker's source was not read.

## Kafka client

| Assumption | Source | Holds |
|---|---|---|
| A poll that throws a `KafkaException` has advanced no position | `FetchCollector.collectFetch` throws only with an empty fetch | Yes |
| `nextOffsets` passes transaction markers, also in a poll without records, and no unreturned record | `Fetch.isEmpty`, `ClassicKafkaConsumer.poll`, `CompletedFetch.fetchRecords` | Yes |
| With `auto.offset.reset=none`, a position outside the log throws | `FetchCollector.handleInitializeErrors` | Yes |
| A truncation is reported, as a kind of `OffsetOutOfRangeException` | `SubscriptionState.maybeCompleteValidation`, `LogTruncationException` | Yes |
| A record has the leader epoch of its batch; a corrupt one throws and is not skipped | `CompletedFetch.fetchRecords` | Yes |
| The latest offset includes open transactions | `ListOffsetsOptions` defaults to `READ_UNCOMMITTED` | Yes |
| An unknown topic, a leader change and a timeout are retriable | The exception classes, `ListOffsetsHandler.handlePartitionError` | Yes |
| An old broker fails `maxTimestamp` with `UnsupportedVersionException` | `ListOffsetsHandler` | Yes |
| The timeout of `describeTopics` also applies to its lookup of the brokers | `KafkaAdminClient` | Yes |
| A reader must finish within `delete.retention.ms` to see every delete | `TopicConfig` | Yes |
| A token URL must be in a comma-separated system property | `ConfigurationUtils` | Yes |

## Schema registry

| Assumption | Source | Holds |
|---|---|---|
| A payload starts with a zero byte and a 4-byte id | `PrefixSchemaIdSerializer`, `SchemaId` | Yes. A GUID or an id in a header is not supported. |
| An unknown id gives error 40403 | `SchemasResource.getSchema`, `Errors` | Yes |
| The reply has `schema`, `schemaType`, `references` and `subject` | `SchemaString` | Yes |
| A reference inherits its parent's context, and may be deleted | `QualifiedSubject`, `AbstractSchemaProvider.resolveReferences` | Yes |
| 408, 429 and server errors are retried; the names of Confluent Cloud's headers | `RestService` | Yes |
| `?subject=` finds an id in any context | `AbstractSchemaRegistry.getSchemaKeyUsingContexts` | Only if the schema has that subject. Otherwise the default context answers, so the URL must name the context. The manual now says so. |
| Protobuf indexes are a counted list of varints, count only messages, and are `[0]` if empty | `MessageIndexes`, `ProtobufSchema.toMessageName` | Yes |
| They refer to the schema's own file | `ProtobufSchema.effectiveFile` | [No; fixed](bugs/protobuf-public-import-rejects-records.md) |
| A decimal has its digits in field 1 and its scale in field 3 | `decimal.proto` | Yes |
| An Avro payload has Avro's binary encoding | `AbstractKafkaAvroSerializer` | Except for a top-level `bytes` schema, which is neither a row nor a key type |
| The payload holds the field's value | `SchemaString.ruleSet` | [Not under a rule; refused](bugs/schema-rules-ignored.md) |
