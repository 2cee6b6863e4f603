# A salvage with an older catalog forgot what a generation had missed

**Found by** an independent tester of the operator's tools.

**Symptom.** After the backup, a replace load of another generation deleted keys, or that generation got newer rows and was retired. After `salvage --backup` and a checkpoint of the writer, a refused rollback passed.

**Cause.** The salvage adopted the new data version and the retirement without the records that the registry makes for them.

**Fix.** A later load counts as one that deleted rows, so the restored tables are compared. A generation that the layout lacks counts as retired by force, without a comparison. A catalog from before cluster version 3 has no such records: its loads are derived at the restore, but a later retirement stays unknown.

**Test.** `SalvagedCatalogTest.deletesOfALoadAfterTheCatalogAreCompared` and `rowsOfAGenerationThatWasRetiredAfterTheCatalogCountAsMissed`.

**Cost.** After such a retirement, the other generations may need a replace load although they missed nothing.
