# Bug: replace-deletes-before-upgrade-not-compared

**Found by** the independent tester of [the complete comparison](../complete-comparison.md).

**Symptom.** A replace load under 0.2.0 dropped 40 keys of the newer generation. After the upgrade, a rollback served them.

**Cause.** Only a load at cluster version 3 recorded that it had deleted rows.

**Fix.** The upgrade assumes that every served load which replaced rows may have deleted some. It also no longer compares the current generation with older ones unless a deployment routes to it, which had closed its first promotion.

**Test.** `DataVersionContinuityTest.upgradeCountsTheDeletesOfEarlierLoadsButNotTheOlderRowsOfAnUnroutedGeneration`.

**Cost.** After the upgrade, a generation lags if it holds keys that such a snapshot never had.
