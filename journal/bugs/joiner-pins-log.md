# A slow joiner made the primary's disk grow without bound

**Found by** an independent tester.

**How it showed.** With syncs of 30 ms on a restarted node, the primary's directory grew at the write rate.

**Cause.** A primary postponed its checkpoint for as long as any peer was catching up, and one shard keeps the log of the whole node.

**Fix.** It postpones only until the log is half over its limit. The joiner then gets a snapshot.

**Test.** `LastingFaultTest.slowJoinerDoesNotPinThePrimarysLog`. The simulated disk now lists the longest logs first, as `ShardDisk` requires; in shard order, the last shards never got their checkpoints.

**Cost.** None for joiners that keep up.

**Not covered.** A joiner that stays slower than the writes still does not join. Its shard counts as under-replicated until the writes slow down.
