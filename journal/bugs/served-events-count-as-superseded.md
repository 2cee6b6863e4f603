# Events that a later grouping served were reported as superseded

**Found by** an independent test of aggregates.

**Symptom.** A load warned of 5 superseded rows, although a grouping with a longer retention counted all 6.

**Cause.** The count was that of the first grouping.

**Fix.** `WritePart` subtracts the served events of the grouping that serves the most. Replies count by shard and not by row, so the result is too high if two groupings serve disjoint events.

**Test.** `WritePartTest`.

**Cost.** None.
