# A first merge load hid the start gap of an older export

**Found by** an independent tester of the connectors.

**Symptom.** One current row was merged, an export of an hour ago was loaded with `--mode replace`, and a node started after later records had expired. The promotion passed with 40 of 40 keys outdated.

**Cause.** The first merge load was stored as a covered period from time 0, which outlasted the replace load.

**Fix.** It covers only its date. That date is the export's while no replace load is served. If it was not stated, an older merge load with `--as-of` before the first stream takes its role.

**Limit.** An older export that is merged without `--as-of`, after a stream has started or after an initial load with `--as-of` counts as an old file, which changes nothing.

**Test.** `StreamStartContinuityTest.currentMergeLoadDoesNotHideTheStartGapOfAnOlderExport`.
