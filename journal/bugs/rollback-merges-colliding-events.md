# A data rollback merges two colliding events in a later grouping (open)

**Found by** an independent test of data versions.

**Symptom.** An event of 10 was pushed, and a replace load omitted it. An event of 25 with its time and id, but another customer, was then pushed and acknowledged. After the rollback the shop's sum was 25 instead of 35.

**Cause.** The second event is dated before the load's as-of time, so the primary only appends it to the old version's archive. The [collision check](events-merge-in-second-grouping.md) reads the served table, and the two events first meet in the rollback's merge.

**Open.** These ways were considered, and none was built:

| Way | Why not |
|---|---|
| Refuse the push | An archive is on disk and has no index by key, so each late event would need a scan. |
| Fail the rollback | An archive cannot be repaired by key, so one bad id would block the rollback in an incident. The merge also cannot tell a collision from a moved event whose retraction it has not read yet. |
| Keep both events | That needs the first key in the row key, which the first fix rejected. |

**Test.** `EventCollisionTest.dataRollbackCountsEveryAcknowledgedEvent` is expected to fail.
