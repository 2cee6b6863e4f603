# A large write that moves events was refused, and left them missing

**Found by** an independent test of event writes. It is a regression of the fix of [events-merge-in-second-grouping](events-merge-in-second-grouping.md).

**Symptom.** One write retracted 12,000 events and wrote them under another first key. It got `INVALID_ARGUMENT`, and up to 23% of the events were then absent from the second grouping.

**Cause.** A primary refuses a moved event that arrives before its retraction. The client assumes that messages commute, and the rows of one shard took several.

**Fix.** If a later grouping refuses its part, `MovedEventWriter` writes that part's retractions, waits for them, and repeats the part. A real collision is refused again.
Keeping each pair in one message was rejected: it does not cover a write that lists the event before its retraction. Always sending the retractions first would hide every moved event for a round trip.

**Test.** `EventCollisionTest.storedEventMovesAlthoughItReachesThePrimaryBeforeItsRetraction`.

**Cost.** Two more round trips for such a write, during which some of its events are absent. A Java client of 0.4.0 must still retract in an earlier write.
An ingest node sends several blocks at once. Whether a move across two of them can stop it under `tie_order: offset` was not tested.
