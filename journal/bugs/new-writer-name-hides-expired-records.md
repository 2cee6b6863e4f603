# Bug: new-writer-name-hides-expired-records

**Found by** an independent tester of the rollback gate.

**Symptom.** Records expired while no node ran, and a node with a new `--writer` reported no gap.

**Cause.** A first checkpoint was not compared with other writers' positions.

**Fix.** The node always states its start positions. The range between the delivered positions and that start is missing.

**Test.** `InputContinuityTest.newWriterNameThatStartsAfterTheDeliveredPositionsLeavesAGap`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
