# After a restore, a repeated correction undid a later replace load

**Found by** an independent tester of the corrections' fixes.

**Symptom.** A correction failed, a replace load followed, and the cluster was restored. The repeat of the correction revived a deleted key.

**Cause.** The restore kept the correction open, but not the epoch of the version's switch.

**Fix.** A restore ends all open corrections, so the repeat is refused.

**Test.** `SalvagedCatalogTest.restoreEndsOpenCorrections`.

**Cost.** A failed correction must be sent under a new key after a restore.
