# The upgrade gave a source of replace loads a `push` input

**Found by** an independent test of upgrades.

**Symptom.** A stream that later replaced the loads was refused as lagging.

**Cause.** `ContinuityStep` made a period of pushes from all that 0.3.0 had covered, including replace loads.

**Fix.** It uses only `writtenCovered`. A step that repaired what 0.4.0 has converted was tried and removed: the invented period ends at the load's seal, and cannot be told from a merge load. There, `writer close SOURCE@N push` removes the input.

**Test.** `ContinuityStepTest.replaceLoadsBecomeNoPushes`. Four of its recorded states now lag, because their as-of times are older than `max_lag`; the test allows that only for sources of replace loads.

**Cost.** None.
