# A fast wall clock stalled a Kafka node at a future-dated record

**Found by** an independent tester of the connectors.

**Symptom.** With the node's wall clock an hour ahead, a record dated 30 minutes ahead blocked the valid one after it, while `/health` was 200.

**Cause.** `RecordClock` took any lead of the wall clock for a possible [suspension](suspended-ingest-node-drops-records.md), and waited for cluster time to catch up.

**Fix.** Only a jump of the wall clock since the last answered ping counts, so the next reply ends the wait.

**Test.** `CreatedTimeTest.wallClockJumpRaisesTheMaxClusterTimeOnlyUntilTheNextReply`, written with the fix, and the tester's script.

**Cost.** None.
