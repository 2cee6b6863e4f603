# A rollback landed on a source that was retired and applied again

**Found by** an independent test of the gate.

**Symptom.** After `gc` and a revert of the file, one pushed row opened the gate. The model found 1 of 100 keys.

**Cause.** The remembered route resolved to the new generation by fingerprint, whose first write exempted everything before it. Rollbacks have no coverage check.

**Fix.** A rollback whose route resolves to another source generation needs a snapshot there, or a declaration that reaches its first write, until the view's `max_staleness` has passed. A loss at the `apply` was rejected: it would also refuse new manifests, and no replay would end it.

**Test.** `ReappliedSourceTest`.

**Cost.** One load or declaration before such a rollback.
