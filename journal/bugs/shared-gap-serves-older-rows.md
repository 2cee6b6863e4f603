# `--accept-shared-gap` moved a view to an abandoned generation

**Found by** an independent test of the gate.

**Symptom.** The rollback served an outdated value, because another view of the active route still read the old generation.

**Cause.** Any view of the active route made a generation shared.

**Fix.** It is shared only if the route reads no other generation of that source.

**Test.** `SharedGapTest.generationIsNotSharedIfTheActiveRouteAlsoReadsAnotherOneOfItsSource`.

**Cost.** The override applies less often.
