# The upgrade from 0.1.0 turned a served value into `TRANSFORM_ERROR`

**Found by** an independent tester of upgrades. The changelog of 0.2.0 already stated it.

**Symptom.** `text.contains(phrase)` of 68 kB and 8 kB was `true` on 0.1.0, and `TRANSFORM_ERROR` in the same generation afterwards.

**Cause.** 0.2.0 added the step and memory limits to dialect 1 instead of making them a new dialect.

**Fix.** When the registry takes over the log or a backup of 0.1.0 at cluster version 3, it marks the views with `hasRelease1Limits`, and store nodes compile them without the step limit.
The limit is part of a stored column's id, so a later view with the same expression shares no values with them. A cluster that 0.2.0 upgraded has served the error since, and keeps it.

| Rejected | Reason |
|---|---|
| No limits in dialect 1 | It changes the generations of 0.2.0. |
| A cheaper charge for searches | It repairs this example alone, and also changes values of 0.2.0. |
| No memory limit for marked views | One legal row could again end the store nodes. They got [a higher limit](upgrade-applies-memory-limit.md) later. |

**Training sets kept the limit** until manifests carried the mark. Both releases write identical manifests for these definitions. From that file and one row, `training-set` gave `true` with 0.1.0 and `TRANSFORM_ERROR` with 0.2.0,
so a later release can match only one. An earlier attempt stopped there, but a store has the registry's history as a further input.

**Test.** `UpgradeEndToEndTest`, `LogReplayTest.viewsOfRelease1HaveUnlimitedStepsUnlessRelease2UpgradedThem` and `CostLimitTest.onlyAGenerationOfRelease1KeepsAValueThatWasServedBeforeTheStepLimit`.
The last replaces an expected failure that demanded the value of every generation of dialect 1.

**Cost.** As in 0.1.0, a row of such a view can take minutes. Images and backups of version 3 have one more field.
