# A lossy salvage brought back deleted keys without naming the missed load

**Found by** an independent test of salvages.

**Symptom.** A salvage from a replica that had missed a replace load served the 5 keys that the load had deleted.

**Cause.** The older rows stand in for the missed version, whose rows and deletions are on no remaining disk.

**Fix.** No fix exists for the rows: nothing left tells which keys were deleted, and omitting all would lose the other 95. `salvage --accept-data-loss` now names each such source and the remedy. Its gate was closed already.

**Test.** `RowSpoolTest.sourceIsOutdatedOnlyIfAShardMissedItsServedVersion`.

**Cost.** The JSON result has `outdated_sources`.
