# A salvage forgot the backdated rows of another generation's load

**Found by** an independent tester of the gate's fixes.

**Symptom.** A refused rollback passed after a salvage whose catalog preceded that load.

**Cause.** The comparison needs the load's as-of time, which only the old catalog supplied.

**Fix.** A salvage or restore records the as-of time of each load that its catalog lacks.

**Test.** `SalvagedCatalogTest.backdatedRowsOfALoadAfterTheCatalogAreCompared`.

**Cost.** None.
