# A write that listed a moved event before its retraction lost it in the later groupings

**Found by** an independent test of clients and connectors. Release 0.4.0 has it too.

**Symptom.** One push had the event under its new customer, and then the retraction under the old one. It was acknowledged, and the zone counted nothing.

**Cause.** A later grouping's retraction has no first key, and as the last row it won there.

**Fix.** The client, which has both first keys, refuses the write before it sends a row (`RetractionOrderCheck`). Loads and training sets [refuse it too](load-merges-colliding-events.md).
Reordering the two would work without created times, but not with stated ones, so one rule covers both.

**Test.** `EventCollisionTest.retractionThatFollowsTheMovedEventIsRefusedWhole`, which failed before the fix.

**Cost.** A write with a retraction encodes its keys for the later groupings twice. The Java client of 0.4.0 has no such check.
