# A salvage forgot that an initial load had become required

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** `initial_load` became `required` after the backup. After a salvage, the view of the half-loaded source was `READY`.

**Cause.** The salvage adopted the definition, but kept the completeness that `initial_load: none` had given.

**Fix.** `SalvageManager.recordUnseenApplies` marks the source incomplete under the apply's own condition, unless the layout lists it as loaded. It cannot run the whole apply, whose refusals would judge the outdated catalog: that may lack a load, or hold views that were retired since.

**Test.** `SalvagedCatalogTest.viewWaitsForALoadThatBecameRequiredAfterTheCatalog`. `viewStaysReadyIfItsLoadPrecededTheRequirement` is its control.

**Cost.** A sealed load must be repeated if the source had no `READY` view when the nodes stopped.
