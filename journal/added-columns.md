# Adding a column to a streamed source

The problem: a generation that adds a column feeds the older one, and the registry charged the older one with all of its faults. The new ingest node met the topic's old records
and exited, and its open session then blocked every rollout of the old generation, whose own node was healthy. The empty new view was `READY` and could be promoted.

The options were weighed by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A record without the column | Null: a model would take "not collected" for a value. Writing it to the older generation: the token and the role belong to one generation, and the newer one would keep an outdated row. Only `--start-from`: nobody knows the exact time at which the last producer changed. | Pass over such records up to a partition's first complete one. Later ones are rejections, so a producer's rollback still stops the node. |
| The passed-over records and the old generation | Trusting the operator to stop the old node late enough: within `max_lag` the loss was invisible. Starting no later than the old writer's position: that is up to 5 s old, so the new node would exit on old records. | Checkpoints carry start positions. The old generation inherits nothing until its own writer has reached them, and gets a gap if that writer was closed first. |
| A dead session of the new generation | Ignoring it whenever the old generation has a live writer: with two topics, one may have moved and died. Matching partition names always: "0" names a partition of any topic. | Ignore it if a live old writer has its name or its Kafka partitions, or if it never checkpointed and no old writer has stopped. |
| The empty view | Keeping it `BACKFILLING`: `apply --wait` would never return before the stream starts | A gate, and a warning from `apply --wait` |

## Formats

Confluent's serializers are not on Maven Central. Avro uses Apache Avro's decoder with the writer's schema, walked directly, so that a damaged length is checked before
anything is allocated and undeclared fields are skipped. For Protobuf, Wire parses the text and protobuf-java links and decodes. Wire's own linker was rejected: it needs every
import, and registries omit `confluent/meta.proto` and `google/type/*`. Asking for `?format=serialized` would need no parser, but is optional in other registries.

A registry that is down or refuses the node must not reject records, or a mistyped URL would lose up to 100 of them. Only its answer that an id is unknown does.
The tests use a real broker, and a stand-in for the registry's two GET routes.
