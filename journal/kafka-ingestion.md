# Kafka ingestion

The problem: a consumer must prove to the registry that its source is continuous, and must never prove it falsely. The options below were weighed by reading the
registry's rules and the source of kafka-clients 4.4.0. Only the chosen ones were built, and throughput was not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Where offsets live | A consumer group: its commit cannot be fenced together with the rows, and a reset is invisible | Manual assignment; the writer session's checkpoint |
| When the consumer is caught up | An empty poll, which an unreachable broker also returns. `currentLag` and `partitionsFor`, which answer from cached metadata. `endOffsets`, which under `read_committed` is the last stable offset, and so hides records behind a hanging transaction. | The admin client samples partitions and high watermarks. The watermark is the time of the newest sample that the positions have reached, which also works for a consumer that is always slightly behind. |
| What is lost | A jump in offsets, which compaction and transaction markers also make | A position outside the log, or another topic id |
| The first watermark of a new writer | 1970: the registry would take the replay to cover every earlier silence. Now: the backlog would not count as lag. | The first record's timestamp |
| Created time | The record's timestamp alone: two updates of one millisecond would be ordered by their bytes. Plus `offset % 1000`: it wraps. | Plus the distance from the first offset of that timestamp. A resumed consumer rereads 999 offsets to compute the same distance. Since replaced: see [kafka-ordering.md](kafka-ordering.md). |
| A failed write | Opening a new session, which would fence the consumer's own replacement | A write timeout of an hour, then exit |
| Undecodable records | Only counting them: after a producer changes its format, heartbeats would keep an abandoned source continuous | Exit after 100 in a row |

The first version checked only event times against the future limit. The store also checks created times, so one record from a producer with a fast clock would have
failed its block on every restart. I found that by reading `WriteValidator`; the test now has such a record.

One test failed on its first run: it expected the word "fenced" in the replaced consumer's error, but a shard had refused the write first, in other words. It now
expects the code `WRITER_FENCED`.
