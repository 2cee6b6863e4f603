# Two events of different keys became one in every other grouping

**Found by** an independent test of aggregates.

**Symptom.** Line 1 of two orders reached one restaurant in the same second, and its sum had only one of them.

**Cause.** A later grouping's row key has the time and the id, but not the first grouping's key.

**Fix.** Partial: such a write is refused, and the remedy is an id that is unique in the source. The client refuses two such rows of one write before it sends any. The primary refuses a row that would replace a live event of another first key.
A write that retracts and moves an event keeps its retraction, a microsecond earlier, so that the primary sees it first.

It stays open for a row with an earlier created time, and for Kafka records under `timestamp` or `created_time`. The primary cannot tell the first from the replay of an event that has moved, nor the second from a moved event whose retraction is unread.

A row key with a hash of the first key would count both events, and was rejected for three reasons. Clients build these keys, so Java clients of 0.4.0 could not write such a generation; the store cannot add the hash, because their retractions lack the first key. The hash would outlive an erasure of that key. And the gate could not compare generations of the two formats.

**Test.** `EventCollisionTest`, whose last test is expected to fail.

**Cost.** The other groupings may have saved a refused row. A Java client of 0.4.0 must send a retraction before the write that moves its event to another first key. A replace load reads each row's staged predecessor twice in later groupings.
