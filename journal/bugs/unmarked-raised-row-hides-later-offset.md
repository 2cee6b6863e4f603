# Before the cluster upgrade, a raised row hid a later offset

**Found by** an independent tester of [the marks on stored rows](forgotten-delete-misorders-rows.md). The [order base](replay-after-upgrade-undoes-push.md) had caused it.

**Symptom.** A delete and a row of one millisecond were read before `cluster upgrade`. The key's next row lost once the node had forgotten them, or had returned to 0.2.0.

**Cause.** They took their times from the order base, but had no mark, so nothing raised the next row above them.

**Fix.** Below cluster version 3, the base follows the order base after a record without a value, and [a checkpoint of 0.2.0](old-checkpoint-loses-delete.md) does not raise the order base.

**Test.** `PartitionOrderTest.laterOffsetSupersedesAForgottenDeleteWithoutAMark`.

**Cost.** Both linked fixes are complete only for a node that starts after `cluster upgrade`.
