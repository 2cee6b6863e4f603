# The upgrade from 0.1.0 turns a served value into `TRANSFORM_ERROR` (open)

**Found by** an independent tester of upgrades. The changelog of 0.2.0 already stated it.

**Symptom.** `text.contains(phrase)` of 68 kB and 8 kB was `true` on 0.1.0, and is `TRANSFORM_ERROR` in the same generation afterwards.

**Cause.** 0.2.0 added the step and memory limits to dialect 1 instead of making them a new dialect.

**Why it is open.** Both releases store such a feature as dialect 1 with the same fingerprint, and they gave it different values. So every rule changes the generations of one of them. These were considered, and none was built:

| Option | Result |
|---|---|
| No limits in dialect 1 | The generations of 0.2.0 change: their stored errors disagree with new rows and with training sets. One row can again hold a primary for minutes, in every generation of 0.2.0 that needs no later dialect. |
| A mark on the generations that 0.1.0 created | A manifest carries only the definition, so its training sets would disagree with the store. A cluster that 0.2.0 has upgraded has served the error since. |
| A cheaper charge for searches | It repairs this example alone, and also changes values of 0.2.0. |

**No rule keeps the values of both releases.** The same definitions were applied to a cluster of each release. `manifest create` wrote identical files, with the id `a0047141233347af944d2b44943c4a9c`. From that file and one row, `training-set` gave `true` with 0.1.0 and `TRANSFORM_ERROR` with 0.2.0. A later release gets the same inputs, and can give only one of these results.
A mark would keep the served values of a cluster that comes straight from 0.1.0. But they would then differ from the training sets of its shipped manifests, and its generations would again have no bound on time or memory.

The status is explicit, so no wrong value is served.

**Test.** `CostLimitTest.firstDialectKeepsAValueThatWasServedBeforeTheStepLimit`, expected to fail.
