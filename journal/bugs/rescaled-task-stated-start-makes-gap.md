# A rescaled task that stated its own start made a gap

**Found by** an independent tester of the gate's fixes.

**Symptom.** A task that a rescaling added stated its own start as `complete_since`, which was a gap since the load.

**Cause.** The manual and the Javadoc asked for the writer's start. That statement must be a gap, as it equals that of a late second producer.

**Fix.** They ask for the start of the whole job. A checkpoint with that time ends such a gap.

**Test.** None for the text. `UnknownStartContinuityTest.statedTimeEndsTheGapOnlyIfItReachesTheLoad` covers the corrected statement.
