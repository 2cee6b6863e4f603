# A Kafka record's position is a function of the record

This supersedes [kafka-ordering.md](kafka-ordering.md), and the backlog scan of [added-columns.md](added-columns.md).

## The problem

In 0.3.0 a record's created time depended on earlier records, checkpoints, a cache, the store and the clock, so a replay could compute another. Seven open bugs came from that.
The node also packed 13 kinds of state into negative timestamps, which the registry decoded to infer gaps. Two more open bugs came from that.

## The decision

A row carries a tie value and its offset, both taken from its record. Replays and second nodes therefore write the same bytes, in any order. The node keeps a typed `KafkaResumeState`,
which only it reads, and states one interval. `IngestModelTest` checks both against a model that knows every record.

The options below were weighed by reasoning, except where a test is named.

## Where offsets cannot be compared

| Case | Choice | Rejected |
|---|---|---|
| Two topics, a recreated topic, added partitions | Stop before the first write. The registry keeps the names of all partitions that were ever checkpointed, so a new or closed writer is covered too. | Switching to timestamps automatically: two nodes would switch at different records. |
| Records without a key, in several partitions | Their tie value is the timestamp. That is still a function of the record, because the partition count is fixed under `offset`. | Stopping: the console producer sends such records, and 0.3.0 ordered them by timestamp. |
| A record key that is not the entity key | Without a declared `tie_order`, stop before that row. | The table below alone, which missed an entity after a restart. |
| One record key in two partitions, or a wrong declaration of `offset` | [A partition tag in each row](partition-tags.md), which the primary compares. | A table of 65,536 recent keys, which was built first. It missed an entity that returned after many others, or after a restart. |
| Leaving `offset` | Read again from the offsets of the watermark. A saved record after them may be newer than an unread one of another partition, and would otherwise keep the tie value 0. | Reading again from the start, which lags for the whole retention. |

A topic with both `_created_time` and records without a value fitted no mode, so its refusal had no remedy. `--ignore-created-time` is that remedy.

## A delete that hides a later record

A record without a value is dated by its timestamp. A change stream sends it after the commit, so it supersedes the row that the same transaction inserts.

| Option | Why not |
|---|---|
| The delete loses to any greater offset | Not an order: a row at time 10, the delete at 20 and a row at 5 form a cycle. |
| Date the delete by the stored row, or lift the later row to the delete | The position depends on the store again. It also revives a key whose row is merely late. |
| Remember recent deletes in the node | A restart or an eviction forgets them. |
| **Stop, after a lookup in the store** | Chosen. The node cannot tell a late row from a new one, so the operator says which it is. |

The lookup is needed only for a row that is older than some such delete of its partition, and only if its block had a superseded row or the delete was still unacknowledged.
My first design relied on the superseded count alone. That misses a delete whose block arrives after the row's.

It does not cover a delete in another partition, nor one that a release before 0.4.0 saved.

## The start of the interval

One rule covers compaction at a first start and after an outage: a missing offset that may have been unread for `delete.retention.ms` moves the start to that long ago. A compacted topic without
missing offsets is complete from the beginning.

The node keeps its own start, and does not report losses to the registry as events. A checkpoint that moves back before 100 consecutive rejections thus also withdraws their loss.

Records without an added column are skipped if they were in the first backlog. Before the partition's first row, that moves the start to the writer's first start; after it, to the present.
The scan of 0.3.0 approved more backlogs, at the price of up to three extra passes. `--start-from` serves those.

A second added column showed a fault of "keep the later interval": the third node's first interval replaced that of the first generation before the second node had reached it.
The registry now merges the other writers' intervals again whenever an input's start moves back. Keeping a history of intervals instead would have revived those that a writer had retracted.

## Measurements

The package went from 3,712 to 3,253 lines, including the decoding of change streams and the new stops. Its largest file went from 750 to 278.

A backlog of 600,000 JSON records of 10 numbers in three partitions, into one store node, in rows/s. The releases ran alternately, on a machine that other work saturated, so this shows only that there is no large loss.

| Topic | 0.3.0 | Now |
|---|---|---|
| Plain | 86,500; 86,700; 79,500 | 69,800; 103,600; 129,000 |
| Compacted | 80,700; 71,000; 78,000 | 103,100; 83,800; 130,200 |

## Checks

A cluster and two ingest nodes of 0.2.0, and then of 0.3.0, were killed with about 400 records after their checkpoints, and restarted as 0.4.0 with no other step. All 4,900 records of each topic, one compacted,
were rows and deletes of one millisecond. Every key had its last record, and the source had no gap. A new writer was refused until `--replay-old-offsets`.

`IngestModelTest` first passed without the rule for compacted deletes, because its delete retention of 20 ms exceeded its nodes' lag. With 2 ms it fails without that rule.

Two regression scripts feed one source from two topics, so they ran as copies whose source declares `tie_order: timestamp`: `return-to-earlier-topic-is-no-gap` and `dead-topic-hidden-by-added-column`.

End-to-end tests that went with their mechanism: those of the backlog scan and its restarts, of the first watermark, of dating by `retention.ms`, and of deletes among rows with `_created_time`.
Rejections within an hour, and `--complete-since` after an upgrade, moved to `StatedIntervalTest`.
