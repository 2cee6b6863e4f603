# A slow follower applied entries that never committed

**Found by** an independent tester of the registry.

**Symptom.** After a partition, a follower with syncs of 1 s had the right log and the wrong state. Once it led, an acknowledged generation had another definition.

**Cause.** Ratis's [queue of appends](follower-acknowledges-entries-it-lacks.md) counted a queued entry as present. The new leader's heartbeat then committed the old leader's entries before their truncation.

**Fix.** With `AppendQueue`, a heartbeat that overtakes an append carries no previous entry and no commit index. A truncation of an applied entry stops the node, which quarantines its directory and rejoins.

**Test.** `FollowerAppendTest`.

**Cost.** A busy follower learns of a commit from the next append instead of a heartbeat.
