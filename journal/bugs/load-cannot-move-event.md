# A merge load could not move a stored event to another key

**Found by** an independent test of clients and connectors. It came with the fix of [events-merge-in-second-grouping](events-merge-in-second-grouping.md).

**Symptom.** A file retracted a stored event, and added it under another customer. Every attempt was refused, after the first grouping had saved the move.

**Cause.** In a later grouping both rows have one key, so `TiedRows` omitted the retraction. The primary then took the new event for a collision with the stored one.

**Fix.** The load sends a retraction in the block of the moved copy (`MovedEvents`). It has the created time of the file's retraction, but at least a microsecond less than the event's, because it would win a tie.
Sending the file's own row would not do: it may be in another block, and without a created time it has the load's, which is later than the event's own.

**Test.** `EventLoadTest.sendsAMovedEventInOneBlockWithItsRetraction`. `eachGroupingGetsOnlyItsLastVersionOfAnEvent` had demanded the omission, and now expects that retraction.

**Cost.** 16 bytes of heap and one more row for each moved copy.
