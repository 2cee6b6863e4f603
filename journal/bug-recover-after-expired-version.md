# A recovery keeps an undone load whose data version has expired (open)

**Found by** the developer of [a related fix](bug-recover-turns-undone-load-into-writes.md), by reading the code.

**Symptom.** Not reproduced. `shard recover` from a replica that missed a data rollback would keep the undone load's rows as written rows.

**Cause.** The as-of time of the version that the replica serves is unknown once that has passed the rollback window, or was removed before `cluster upgrade`.

**Fix.** None was attempted, for lack of time.

**Test.** None yet.

**Cost.** None.
