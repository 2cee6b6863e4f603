# A first checkpoint without positions makes a false gap (open)

**Found by** an independent tester's reading of the gate, and then shown on real processes.

**Symptom.** After the load of an older export, a session checkpoints once without positions, and then reads from position 0. The promotion was refused.

**Cause.** By the code, a regression of [an earlier fix](unrelated-session-ends-push-start-gap.md), after which that input no longer counts as a replay.

**Fix.** None was attempted, for lack of time. That fix stays, because it prevents wrong answers.

**Test.** `UnknownStartContinuityTest.sessionThatReadsFromPositionZeroAfterAHeartbeatLeavesNoGap` is expected to fail.

**Cost.** None.
