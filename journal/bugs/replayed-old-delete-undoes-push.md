# A replay of a delete that 0.2.0 saved can undo a push in its millisecond (open)

**Found by** the developer of [the fix for other rows](replay-after-upgrade-undoes-push.md), from the code. It was not run against a broker.

**Symptom.** A push is dated in the millisecond of its key's record without a value, and an earlier row of the partition has a `_created_time` after the push. A replay after the upgrade creates the delete, and the rows that follow it, after the push.

**Cause.** The delete must exceed the created times of all earlier records, which it did not in 0.2.0.

**Fix.** None. A stored row of 0.2.0 that was created between the old and the new time of the delete is either such a push, or an earlier record that the delete failed to remove. The store does not say which.
Keeping the old time would lose the delete in each new generation too.

**Test.** `PartitionOrderTest.replayOfADeleteOfTheEarlierReleaseUndoesNoPush`, expected to fail.
