# A replayed Kafka delete undid a correction

**Found by** an independent tester of the Kafka connector.

**Cause, fix, test and cost.** Those of [added-column-replay-deletes-live-rows](added-column-replay-deletes-live-rows.md).
