# Small sources took the disk space of an erasure

**Found by** an independent test of the disk budget.

**How it showed.** 40 streamed sources, each under 3% of the node's rows, grew without a refusal until little space was free. Erasing one key then stopped all writes, and the erasure did not end.

**Cause.** The limit on growth applied only to large sources. The next limit counted the pending checkpoint, not the rewrite of a whole shard that an erasure needs.

**Fix.** No source grows beyond the point halfway between the limit of large sources and the room that an erasure needs. Tombstones of absent keys count as growth there.

**Failed attempt.** With that limit alone the node still passed it, because each loop measured its tables only after a quarter of a segment had been written. A node without room for loads now measures on each tick with a write.

**Test.** `DiskCapacityTest.smallSourcesLeaveRoomForAnErasure`. Its last write to another source was a first write, which is now refused, so it overwrites rows instead.
On a real disk of 1,500 MiB, 45 sources grew until they were refused, and an erasure then ended in 46 s.
