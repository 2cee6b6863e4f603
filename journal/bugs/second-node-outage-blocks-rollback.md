# Bug: second-node-outage-blocks-rollback

**Found by** an independent tester of added columns. The script was lost, so the tests reproduce it from its description.

**Symptom.** After an outage, an added column's node reported offsets that compaction had removed. The old generation got a gap, although its own node had read them in time. Release 0.2.0 had no such gap.

**Cause.** A loss of unknown extent was a gap in every fed generation, which no delivery could end.

**Fix.** If other open writers were reading the partition from before the loss, the gap ends when one of them checkpoints beyond it without a loss of its own. A writer that starts later cannot end it, because it could not read the removed records either.

**Test.** `InputContinuityTest.lossInAnOutageOfTheSecondNodeEndsWhenTheFirstHasReadBeyondIt`, `lossThatBothNodesReportIsAGap`, `ContinuityOracleTest.faultsOfTheNodesOfAddedColumnsLeaveTheFirstGenerationsGateOpen`.

**Cost.** The old generation shows the gap until its own node's next checkpoint, at most 5 s. A recreated topic is still a gap in both.

**Failed attempt.** The first version named one other writer. The oracle's seed 8 had three, and the named one was not the first to checkpoint.
