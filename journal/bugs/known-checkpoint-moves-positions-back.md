# Bug: known-checkpoint-moves-positions-back

**Found by** a review of the design.

**Symptom.** A delayed HTTP checkpoint without `sequence` moved a writer's positions back.

**Cause.** Such checkpoints applied in the order of their arrival.

**Fix.** Without `sequence`, each partition keeps the greatest position of the session.

**Test.** `InputContinuityTest.delayedCheckpointWithoutASequenceMovesNoPositionBack`.

**Cost.** From cluster version 3 on, moving a position back needs `sequence` or a new session.
