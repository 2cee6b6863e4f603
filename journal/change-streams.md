# Change streams

## Problem

Read as plain rows, a Debezium topic lost deletes, served dates in 1970, hid a row behind the delete that preceded it, and could delete another entity.
Records were captured from PostgreSQL 18.6, Debezium 3.7.1 and Kafka Connect 4.4.0, whole and in all five flattening modes.

## Order

The store orders rows by event time, but a table's state follows its log.

| Order by | Result |
|---|---|
| The table's time column | Updates may keep or lower it. A delete has none: with the default replica identity it arrived as 1970. |
| The commit time, `source.ts_us` | Absent from tombstones and from the default flattening. A snapshot row carries the time of the read, which is later than the start of the stream, so a streamed change could lose to it (reasoned, not reproduced). |
| The record timestamp, also as the event time | Right order, but a year-old row of a snapshot would be fresh, against the source's definition. |
| The offset alone | No push, load or erasure could be ordered against it. |
| **The record timestamp, then the offset, with the column as the event time** | Chosen. It is a function of the record, and every mode has it. It costs 8 bytes a row. |

Its assumption is that the connector's clock does not step back between two changes of one key. The node stops when it finds that.

## Values

- Without a schema, days, milliseconds and microseconds are all plain numbers, and decimals are Base64. Guessing a unit from the magnitude was rejected:
  20590 is a valid value in each. The node stops and names the connector setting. `--epoch-unit` applies only to the timestamp field.
- `"1234"` is both a decimal in `string` mode and three bytes in Base64, so whole groups of four digits stop the node.
- Filling Debezium's placeholder from the stored row would make a row depend on earlier records, so a replay could differ. The node stops instead.
  The placeholder's forms, for text, bytes, integer arrays, UUID arrays and hstore, are those of Debezium's `UnchangedToastedPlaceholder`.
- A null in a column with a default arrived as that default, whole and flattened. Only the schema shows the risk; see below.
- The `drop` mode sent no record for a delete. It is documented too.

## Record keys

Only string keys were compared with their rows, and one matching row made the format trusted. With serial primary keys, some rows match by chance.
Now every key type is compared, one differing row excludes a reading, and checkpoints keep that. A test that expected a later matching row to restore the
trust now expects the stop. A delete with an undecodable key stops the node, where it was one rejected record.

## What an independent test found

It captured records of a table with `message.key.columns`, of 13 kinds of large column, and of extreme values.

| Finding | Decision |
|---|---|
| With `message.key.columns` and the default replica identity, the delete of key 12 arrived with key 0, and a changed key had no delete. The node's own remedy led to that setup. | The remedy names `REPLICA IDENTITY FULL`. The node stops at a delete of a zero key, unless a row had one: stopping always would refuse every table that numbers from 0. |
| An unchanged large `real[]`, `float8[]`, `numeric[]`, `bool[]`, `timestamptz[]` or `smallint[]` arrived as null, so any update erased an embedding. With `NOT NULL` the connector fails instead. | Stop at such a null, unless the event has the old row. A flattened event never has it, so `--accept-empty-values` states that the null is real. |
| Kafka Connect was killed before it first saved its offsets, and took a second snapshot. 37 rows were served for a table of 27, without a gap. | A snapshot's first row after another row of its partition is a loss. A stop would not remove those rows either, and would hold back all other changes. |
| With a schema, the placeholder of a `date[]` was read as 28 days of 1970. | It is recognized. |
| A change with another revision header was one rejected record, and left no gap. | It stops the node. |
| `numeric[]`, a date in the timestamp field under `isostring`, and the text `"1200"` under a schema stopped the node. | They are read. |
| A plain topic whose key schema the registry refuses stopped at its first row, although 0.3.0 needed that schema only for deletes. | Only a delete stops. |
| The manual said that an erasure counts a change at its record's timestamp. The store uses the earlier of the two times. | The store is right, because a new snapshot must not restore erased data. |

## Values that stand in for others

Events of 19 kinds of large column were captured under both replica identities and three sets of connector settings.

| Observation | Decision |
|---|---|
| An unchanged large value arrives as a placeholder, except for some arrays, `bit varying` and `numeric`, which are null. The schemas of `text[]` and `inet[]` are equal. | Every null array and bit string is suspect. A null `numeric` is not: it would need over 4,000 digits, and real nulls are common. |
| The same happens in the creation that follows a change of the primary key. | Its header `__debezium.oldkey` makes it suspect too. |
| An old row of the default identity has 0, `""`, 1970 or the default in other columns, and null in the nullable ones without a default. | A value in such a column proves `REPLICA IDENTITY FULL`. Requiring the old value of the array itself would have stopped at every null that stays null. An independent test stopped a table whose only nullable column is the array (`null-array-stops-full-identity-table`), so an update's old row also proves it if no changed column could have been left out. |
| `source.snapshot` is null in a streamed change, and its schema has the default `"false"`. It arrives as null only under `replace.null.with.default=false`. | That null proves the setting. Snapshot rows cannot, so the node stops at a default there and names an option. |
| Under `binary.handling.mode=hex` the schema says `string`. | Text that could be hexadecimal stops the node. |

No record shows a dropped delete, a changed placeholder, a changed key under `message.key.columns`, or a null that Protobuf sent as 0.

## Not done

Confluent's converters could not be installed, so the Avro, Protobuf and JSON Schema events of the tests are constructed.
