# One wide row kept a restarted store from rejoining

**Found by** an independent test of 565e448b, an unreleased fix of [rebuilds with wide rows](rebuild-of-wide-rows-exhausts-heap.md).

**Symptom.** After one log entry of 4 MB in each shard, a restarted store with syncs of 30 ms rejoined none of 12 shards in 60 s under writes. The parent commit took 16 s.

**Cause.** Each catch-up reserved the size of the largest entry that its log had ever had. So they ran one at a time, and each wait suspended the pacing of commits.

**Fix.** That commit is reverted.

**Test.** The find's script.
