# The upgrade forgot the rows that a generation had missed after a revert

**Found by** an independent tester of the operator's tools.

**Symptom.** Under 0.2.0, a producer returned to the older generation and wrote a batch. After `cluster upgrade`, a rollback onto the newer one passed, and served outdated values.

**Cause.** The conversion counted only the older generation's rows after its newest one at the upgrade.

**Fix.** It also counts those after the converted generation's own newest row. Rows that were missed before that row are not found, because the time of its first route was not recorded.

**Test.** `DataVersionContinuityTest.upgradeCountsTheOlderRowsAfterTheNewestOfAGenerationThatWasLeft`.

**Cost.** None known.
