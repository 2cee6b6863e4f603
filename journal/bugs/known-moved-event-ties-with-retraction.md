# A moved event that ties with its retraction is dropped

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** With `--accept-retractions-by-timestamp`, a zone's count was too low although no gap showed.

**Cause.** The option states that the two records have different timestamps. If they are equal, offsets of different partitions decide.

**Fix.** Rows that a time orders now name their partition in a tag that has no part in the order. The primary [contests](events-merge-in-second-grouping.md) an event that would lose to a retraction of its own time, and a retraction that would beat such an event of another partition.
The watermark then stays before that record until the event is sent again with a later timestamp. An event's own retraction of the same millisecond passes.

Deciding the tie was rejected. Giving a retraction a lower tie value would let an event survive its own retraction, and choosing that value by a lookup would make a replay write other bytes.

**Test.** `KafkaEventCollisionEndToEndTest`. It replaces a test that expected the event to win the tie.

**Cost.** No bytes, because the tag shares the field of the offset. A retraction is not contested by an event that an earlier release saved, or one whose partition [shares its tag](tie-across-topics-drops-moved-event.md).

**The first reproduction** accepts the right count or an exit of the node, and so ends with "the node did not catch up". The script is wrong there: a held checkpoint gives readers what an exit gives, a lagging source and a logged remedy, and still lets the node read the repair.
A copy passes that differs in one point: it also accepts the error "The watermark stays before", provided that the saved positions are short of the topic's end.
