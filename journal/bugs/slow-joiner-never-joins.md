# Bug: slow-joiner-never-joins

**Found by** the fix of [joiner-pins-log](joiner-pins-log.md).

**How it showed.** A node whose syncs take 30 ms longer restarted under a saturating load. Its shards kept two durable voters until the load slowed down.

**Cause.** A joiner has one message in flight, and nothing slowed the writes until it had reached the end of the log.

**Fix.** `CatchUpPacer`: during one message to a joining voter, its shard may commit half as many bytes. An entry beyond that waits for two of the joiner's acknowledgements.
The wait only adds to the commit rule. It does not apply while copies wait for the link's budget, and the existing timeout of 500 ms for joiners ends it.
A joiner's first pass was later [exempted](rolling-restart-refuses-writes.md).

**Rejected.** Larger messages help only where latency is the limit, and block the joiner's protocol loop for longer.

**Tests.** `LastingFaultTest.slowJoinerJoinsWhileWritesContinue`. `joinerWhoseDiskHangsMidwayDelaysWritesOnlyBriefly` guards the cost.

**Cost.** A shard that is written at over half the speed of a copy slows down during that copy, by at most two of the joiner's round trips for each commit.
