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

The status is explicit, so no wrong value is served.

**Test.** `CostLimitTest.firstDialectKeepsAValueThatWasServedBeforeTheStepLimit`, expected to fail.
