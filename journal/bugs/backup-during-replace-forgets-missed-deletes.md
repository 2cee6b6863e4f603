# A backup during a replace load forgot its deletes

**Found by** an independent tester of the operator's tools.

**Symptom.** A replace load deleted keys between a backup's catalog and its rows. The restored cluster passed a rollback onto the generation that still served them.

**Cause.** The restore adopted the copied data version, but the catalog had no record that a load had deleted rows.

**Fix.** As in [a salvage](salvage-forgets-missed-deletes.md), such a load counts as one that did.

**Test.** `SalvagedCatalogTest.deletesOfALoadDuringABackupAreCompared`.

**Cost.** None.
