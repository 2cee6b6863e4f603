# Writes stalled on a nearly full disk

**Found by** merge loads that filled a real disk of 1,500 MiB up to its refusal.

**How it showed.** All writes of the node, also those of another source, were `OVERLOADED` for 21 s at a time. Once they stayed so for over 70 s, without any checkpoint, until an erasure began.

**Causes.**

- The disk had room for one checkpoint. One shard loop wrote a paced one, at 10 MiB/s, and the other loop's overdue shards waited for its reservation.
- The log's first segment never counted towards its limit. After the limit had fallen, one large old segment kept the log above the point where writes are refused, and no shard became due. This was reasoned from the sizes; the directory of that run was not kept.

**Fix.** No loop is paced while writes wait for checkpoints. The first segment counts once it takes the log a quarter beyond its limit, which needs a limit below the usual 256 MiB.
The longest gap in the same run fell from 21.5 to 3.6 s.

**Test.** `CheckpointPacerTest.loopIsNotPacedWhileWritesWaitForTheCheckpointsOfAnother` and `LogLimitTest.segmentFromBeforeALowerLimitMakesItsShardOverdue`. The simulated disk has no segments, and its shards are too small for the pace to matter.
