# A replay of records that 0.2.0 saved can undo a push (open)

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** One row had a `_created_time` 2 minutes ahead. A push replaced a later row without one, at its event time, and a replay after the upgrade undid that push.

**Cause.** [A row's own created time now raises the base](kafka-ordering.md#deletes-within-a-millisecond), so the replay computes later times than 0.2.0 did.

**Fix.** None was attempted, for lack of time. Checkpoints could keep the offset up to which 0.2.0 read. The change was not undone, because the lost deletes that it fixes need no upgrade, replay or fast clock.

**Test.** `PartitionCursorTest.replayComputesNoLaterTimeThanTheEarlierRelease`, expected to fail.
