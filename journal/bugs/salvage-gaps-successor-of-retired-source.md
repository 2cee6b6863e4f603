# A salvage makes the successor of a retired source generation lag

**Found by** an independent tester of the gate's fixes.

**Symptom.** After a backup, an old source generation was retired. After the salvage, rollbacks within the current one were refused, although it had missed nothing.

**Cause.** This is the cost of [another fix](salvage-forgets-missed-deletes.md). Neither the old catalog nor the disks tell whether the retired generation was written after the backup.

**Fix.** The refusal stays, because the right answer is unknown, and its remedy, a replace load, works. The manual now states it.

**Test.** `SalvagedCatalogTest.rowsOfAGenerationThatWasRetiredAfterTheCatalogCountAsMissed`.

**Cost.** A replace load after such a salvage.
