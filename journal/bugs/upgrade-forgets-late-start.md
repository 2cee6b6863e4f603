# An input from before the upgrade had no late start

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A node of 0.2.0 starts at offset 40. After `cluster upgrade`, the initial load is as of an hour ago. The promotion passed with 40 of 40 keys outdated.

**Cause.** `InputMigration` treats each stream as complete from its beginning.

**Fix.** The migration gives each input an [unstated start](unstated-start-is-trusted.md), dated at the generation's first progress or its oldest load. So a later load of an older export is a gap, until the writer states its start with `--complete-since` or `complete_since`.

**Failed attempt.** Deriving the start from the saved start positions, which a node of 0.2.0 saves only if it feeds an older generation.

**Limit.** If both the load and the stream precede the upgrade, the earlier release's decision stays. Otherwise the upgrade itself would block the rollbacks of every source whose export precedes its stream.

**Test.** `StreamStartContinuityTest.upgradeKeepsALateStartUntilTheInitialLoad`. In `UnknownStartContinuityTest`, `upgradeAddsNoGapAfterEarlierLoads` and `kafkaNodeDatesItsDeletedRecordsAfterARestart`.
