# Bug: second-gap-dropped-as-repeat

**Found by** an independent tester of the rollback gate.

**Symptom.** A writer's second outage never showed, so a snapshot from its start opened the gate.

**Cause.** `addGap` dropped a gap that touched an earlier one with the same reason.

**Fix.** Each silence is recorded in its input, and a reported gap that touches an earlier one extends it.

**Test.** `InputContinuityTest.secondOutageOutlastsASnapshotFromItsStart`, `secondLossWithTheSameDescriptionExtendsTheGap`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
