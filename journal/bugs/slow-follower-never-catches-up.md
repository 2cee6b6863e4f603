# A slow follower stopped replicating and reported healthy

**Found by** an independent tester of the registry.

**Symptom.** After a partition of 1 s the follower refused every append, and `/health` stayed 200. Losing two of five voters then stopped all reads.

**Cause.** Ratis's [queue of appends](follower-acknowledges-entries-it-lacks.md) dropped the new leader's first batch as a duplicate, and raised the commit index over the old leader's entries.

**Fix.** `AppendQueue`. Besides, a voter that lacks an entry 10 s after its commit is not ready, and `status` warns of it.

**Test.** `FollowerAppendTest`, `LagMonitorTest`.

**Cost.** A voter that installs a snapshot for over 10 s is reported too.
