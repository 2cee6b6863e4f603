# Ordering Kafka records with equal event times

Superseded by [kafka-record-position.md](kafka-record-position.md).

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

It adds the difference of offsets and not a count of records, so removing an ordinary record changes nothing.

## Compaction across a crash

The first version kept a wrong case: the record that raised the maximum is written, the node crashes before its next checkpoint, the broker removes that record, and a later
record of a key has an earlier timestamp. I had believed that it needs decreasing timestamps. Equal ones suffice, because the removed records also carried the microseconds.
A new `--writer` had the same fault without any crash.

| Remedy | Why not |
|---|---|
| Save a coarse ceiling ahead, and jump to it at the first missing offset | A replayed record gets a later time than it had, which undoes a correction made in between |
| Report a gap when offsets are missing after a crash | The wrong row is still served, and every crash on a compacted topic needs a replace |
| Raise the base only at checkpoints | A push beats the records of the next 5 s |
| Write with the saved base, and again after the checkpoint | Twice the writes |
| Save the base ahead for every topic | Ten registry commits a second for each of hundreds of sources. Without compaction a removed record is a gap already. |
| **On compacted topics, save the base at a batch's end before writing the batch** | Chosen |

Three rules make it exact:

1. A checkpoint holds a list of (position, base). A base applies from its position on, so a replay before that position still computes the original times or earlier ones.
2. A batch keeps only the winner among rows with equal key and event time. Otherwise a crash could save the earlier row and not the later, whose replay has lost the base within the batch.
3. A session opens with the bases of all writers of all generations of the source, which covers a new `--writer` and an added column.

Without the saved base, the new test fails for the same and for another writer. Both earlier reproductions now pass against a real broker: the Kafka Streams count has 0 of 200 keys wrong, and the compacted
topic serves its last value after a `kill -9`. A backlog of a million JSON records took 88,000 and 107,000 rows/s from a compacted topic, against 93,000 and 126,000 in the same rounds without compaction, on a busy machine.

The price is on compacted topics only: up to 100 ms of batching, and no ingestion without the registry. Compaction that is turned on between a crash and the restart gives a gap ([bug](bugs/known-compaction-enabled-after-crash.md)).

## Checkpoints

The base is a separate field of the checkpoint. As extra positions it would have appeared in `status` and halved the limit on partitions.

A checkpoint of version 0.1 has no base. Its rows have created times below their timestamp's next millisecond, so the base starts after the partition's greatest
timestamp or the saved watermark. It never rises so far that the end of the log would pass the limit on future times.

## Deletes within a millisecond

Four fixes each ordered one more sequence of rows and records without a value. `PartitionOrderTest` compares the store with a sequential model after every batch, under crashes,
new writers and lost records, and failed on them at seed 3. Their shared fault was that a row's own `_created_time` says nothing about its offset.

Now that time raises the partition's order base, so the time of an offset exceeds every earlier created time. A delete, and each row that follows it in its millisecond, is
created at the time of its offset. A stored row is then before a delete exactly if its created time is lower. A batch is ordered once, before it is written, from a cache that reads through to the store.

| Alternative | Why not |
|---|---|
| No memory across records | Impossible while event times keep their microseconds. The same delete must lie above a row at 400 us if it follows that row, and below it otherwise. |
| Raise a row only just above the delete | Built. A restarted node knows only a bound of the delete's time, so a replay computed lower times, and its next row lost (seed 981). |
| A flag in the stored row that marks it as ordered by offset | Not enough alone, because the next row needs the time that this one stated. [The row now keeps both](bugs/forgotten-delete-misorders-rows.md). |
| One base for all records | Built. A replay then [created rows later than 0.2.0 had](bugs/replay-after-upgrade-undoes-push.md). |
