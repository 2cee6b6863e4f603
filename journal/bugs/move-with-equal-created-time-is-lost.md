# A moved event with the created time of its retraction was missing from the later groupings

**Found by** an independent test of moved events. Release 0.4.0 has it too.

**Symptom.** Two writes retracted an event and wrote it under another customer, with one `_created_time`. Both succeeded, and the zone did not count it.

**Cause.** A retraction wins a tie, and in a later grouping it names no first key. The primary contested such a tie only for records of a stream.

**Fix.** It [contests](events-merge-in-second-grouping.md) the tie for every event. If the first grouping supersedes the event too, it is a replay. Otherwise the write is refused, and asks for a later `_created_time`.
Letting the event win was rejected, because it would then survive its own retraction of the same created time.

**Test.** `EventCollisionTest.movedEventThatTiesWithItsRetractionIsRefusedButATiedReplayIsAccepted`.

**Cost.** The first grouping has saved the refused row. A Java client of 0.4.0 ignores the mark, and keeps the bug.
