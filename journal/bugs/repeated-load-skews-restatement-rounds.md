# A repeated load counts as the next restatement

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** Two generations with different entities hold one export, and the load of the older is repeated. After a restatement deletes keys from the newer, a rollback passes and serves them.

**Cause.** The repeat advanced [the logical clock](restated-snapshot-with-other-entities.md), so the restatement only caught up with it.

**Fix.** Only a load that deletes rows starts a round.

**Test.** `DataVersionContinuityTest.repeatedLoadDoesNotCountAsTheNextRestatementWithOtherEntities`.

**Cost.** If a restatement deletes rows only from the generation that is loaded second, the first needs another load. That history has the same requests as the bug.
