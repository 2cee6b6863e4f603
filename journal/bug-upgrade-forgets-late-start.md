# An input from before the upgrade has no late start (open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A node of 0.2.0 starts at offset 40. After `cluster upgrade`, the initial load is as of an hour ago. The promotion passed with 40 of 40 keys outdated.

**Cause.** `InputMigration` treats each stream as complete from its beginning.

**Failed attempt.** The migration derived the late start from the saved start positions. It was dropped, because a node of 0.2.0 saves them only if it feeds an older generation. Any other leaves the same state whether it started at offset 0 or 40, so the right answer cannot be known. Assuming a late start would refuse each such source whose export precedes its first record.

**Test.** `StreamStartContinuityTest.upgradeKeepsALateStartUntilTheInitialLoad`, expected to fail.
