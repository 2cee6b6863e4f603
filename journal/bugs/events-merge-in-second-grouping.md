# Two events of different keys became one in every other grouping

**Found by** an independent test of aggregates.

**Symptom.** Line 1 of two orders reached one restaurant in the same second, and its sum had only one of them.

**Cause.** A later grouping's row key has the time and the id, but not the first grouping's key.

**Fix.** Such a write is refused, and the remedy is an id that is unique in the source. The client refuses two such rows of one write before it sends any. The primary refuses a row that would replace a live event of another first key.
A write that retracts and moves an event keeps its retraction, a microsecond earlier, so that the primary sees it first.

That first fix left out rows with an earlier created time, and Kafka records under `timestamp` or `created_time`. The primary cannot tell the first from the replay of an event that has moved, nor the second from a moved event whose retraction is unread.
The writer can, so the primary now leaves such a row unsaved and marks it as *contested* in its reply. The client then writes that row to the first grouping again. If it is superseded there and [has lost in the later grouping too](short-first-retention-drops-moved-event.md), it was a replay; otherwise the write fails.
Using the first grouping's first answer refused a file that lists a moved event before its old version and the retraction.
An ingest node instead keeps the record, reads on, and writes it again before each checkpoint (`ContestedEvents`). Its checkpoints and watermark stay before the record until a retraction or a repair resolves it.

Stopping the node was rejected: it would need a timer to tell a collision from a slow retraction, and the repair arrives through the topic that it no longer reads.

A row key with a hash of the first key would count both events, and was rejected for three reasons. Clients build these keys, so Java clients of 0.4.0 could not write such a generation; the store cannot add the hash, because their retractions lack the first key. The hash would outlive an erasure of that key. And the gate could not compare generations of the two formats.

**Test.** `EventCollisionTest` and `KafkaEventCollisionEndToEndTest`.

**Cost.** The other groupings may have saved a refused row. A Java client of 0.4.0 must send a retraction before the write that moves its event to another first key. It ignores the new mark, so its rows with an earlier created time still go unreported. So does such a row that is older than the first grouping's retention.
A moved event that is read before its retraction reaches the later groupings up to one checkpoint later. A replace load reads each row's staged predecessor twice in later groupings.
