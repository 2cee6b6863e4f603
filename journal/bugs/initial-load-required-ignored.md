# A later `initial_load: required` had no effect

**Found by** an independent tester of definitions.

**Symptom.** The change was acknowledged, the first view became `READY` without a load, and reads gave `NOT_FOUND`.

**Cause.** `none` marked the generation as complete, and nothing cleared that.

**Fix.** From cluster version 3 on, the change makes a generation incomplete unless an initial or replace load was sealed. If a view of it is `READY` already, the change is refused until a replace load.

**Test.** `DefinitionTest.firstViewWaitsForALoadThatBecameRequired` and `loadCannotBecomeRequiredUnderAReadableView`.

**Cost.** A merge load under `none` does not count as the initial load.
