# An outage of the registry during a stream's first pushes made a gap

**Found by** an independent test of the gate. It came with the fix of [push-hides-overdue-load](push-hides-overdue-load.md).

**Symptom.** A stream began over `max_idle` after a load, while the registry was down for 15 s. It counted only from the registry's return, which left a gap.

**Cause.** Shards joined pushes that were up to `max_lag` apart, so only the bounds of a reported period were known pushes. A long period looked like two repairs.

**Fix.** For events, shards join pushes only within `max_idle`, and the registry takes each period as a whole.

**Test.** `EventSourceTest.lateStreamWhoseFirstReportComesLateCountsFromItsFirstPush`.

**Cost.** During an outage, a shard keeps up to one period for each `max_idle` instead of each `max_lag`.
