# After a salvage, a view waited for a load that had been sealed

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A view whose initial load followed the catalog was unreadable, although its rows were restored.

**Cause.** Only the catalog recorded the seal.

**Fix.** From cluster version 3, the saved layout lists the sources that have a ready view, and a salvage marks them as loaded.

**Test.** `SalvagedCatalogTest.initialLoadAfterTheCatalogMakesItsViewReady`.

**Cost.** The layout is also saved when that list changes.
