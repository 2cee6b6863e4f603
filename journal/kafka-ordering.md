# Ordering Kafka records with equal event times

The problem: a created time was the record's timestamp plus its distance from the start of a run of equal timestamps. Timestamps are not monotonic in a
partition, and Kafka Streams emits the same one again after others, so an earlier offset could win. Compaction also moved the start of a run. The options were weighed
by reasoning; only the chosen one was built.

| Created time | Why not |
|---|---|
| The offset, plus a constant per partition | It needs no state and survives any compaction. But a push or load with the same event time would beat every later record, which freezes a windowed count after one repair. |
| The cluster time when the record is read | A replay would undo corrections, and serve old values while it runs |
| The running maximum, saved before each batch is written | Exact, but ingestion would stop whenever the registry is down |
| The running maximum, raised to the present at the first missing offset after a restart | Transaction markers are missing offsets too, so most replays would undo corrections |
| **The running maximum, plus one microsecond per offset, saved with each checkpoint** | Chosen |

It adds the difference of offsets and not a count of records, so removing an ordinary record changes nothing. One case remains: the record that raised the maximum is
saved, the node crashes before its next checkpoint, the broker removes that record, and a later record of the key has an earlier timestamp.

The base is a separate field of the checkpoint. As extra positions it would have appeared in `status` and halved the limit on partitions.

A checkpoint of version 0.1 has no base. Its rows have created times below their timestamp's next millisecond, so the base starts after the partition's greatest
timestamp or the saved watermark. It never rises so far that the end of the log would pass the limit on future times.
