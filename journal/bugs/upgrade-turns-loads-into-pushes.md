# An undone replace load of 0.3.0 still counted as progress

**Found by** an independent test of upgrades.

**Symptom.** A promotion passed onto an outdated snapshot after `source rollback`.

**Cause.** That of [the invented input](upgrade-invents-push-input.md).

**Fix.** The same. In a cluster that 0.4.0 has converted, the effect ends `max_lag` after the load.

**Test.** `ContinuityStepTest.replaceLoadsBecomeNoPushes`.

**Cost.** None.
