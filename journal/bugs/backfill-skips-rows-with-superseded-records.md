# A backfill left rows without their feature

**Found by** an independent test of 52cfcff7, an unreleased fix of [concurrent-delete-is-not-checked](concurrent-delete-is-not-checked.md).

**Symptom.** Under `tie_order: timestamp`, a view became `READY`, but every read of a key that had had a late row was `UNAVAILABLE`.

**Cause.** `Backfill.mergeColumns` copies the computed columns by index, and the reserved column shifted them.

**Fix.** That commit is reverted.

**Test.** The find's script. The repository has none, because the column no longer exists.
