# A salvage forgot that a source definition had been applied again

**Found by** a developer who compared the effects of an apply with those of a salvage.

**How it showed.** In a unit test, a retired definition was applied again after the backup. After a salvage, the gate no longer compared the new generation with the rows of older ones. It was not run on real processes.

**Cause.** The salvage made the generation current without `ComparisonManager.recordApply`, and the repeated apply saw no change.

**Fix.** `SalvageManager.recordUnseenApplies` calls it for each added source.

**Test.** `SalvagedCatalogTest.definitionThatWasAppliedAgainAfterTheCatalogNeedsOlderRows`.

**Cost.** None.
