# An event and its own retraction stalled a topic without record keys

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** If both had one timestamp and one partition, a later grouping kept the event, and the source became `STALE`. No release had this bug.

**Cause.** Under `tie_order: offset`, all records without a key had one tag, so each [tie](known-moved-event-ties-with-retraction.md) counted as one between partitions.

**Fix.** In a source with several groupings, such a record has a tag that names its partition and is ordered like the common one. Ignoring all ties without keys would have lost moved events again.

**Test.** `KafkaEventCollisionEndToEndTest`, with `tie_order: offset` in both directions.

**Cost.** The tags tell 2,046 partitions apart instead of 4,093.
