# A second ingest node made the served generation `INCOMPLETE`

**Found by** an independent test of aggregates.

**Symptom.** Reads were `INCOMPLETE` until the first node's next checkpoint.

**Cause.** A pending handover counted as a gap of the history.

**Fix.** While a complete writer is current, the start and the watermark are that writer's.

**Test.** `EventSourceTest.secondWriterOfAnInputLeavesTheHistoryToTheFirstUntilThatStops`.

**Cost.** None.
