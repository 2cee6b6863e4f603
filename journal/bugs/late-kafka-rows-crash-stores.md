# Late Kafka rows exhausted the heap of the store nodes

**Found by** an independent test of 52cfcff7, an unreleased fix of [concurrent-delete-is-not-checked](concurrent-delete-is-not-checked.md).

**Symptom.** Five keys had rows of 200 kB. A backlog of 20,000 small late records ended two of three store nodes.

**Cause.** Each late row added the whole stored row to the log entry, whose budget counts only the written rows.

**Fix.** That commit is reverted.

**Test.** The find's script. The repository has none, because the column no longer exists.
