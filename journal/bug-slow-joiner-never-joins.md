# Bug: slow-joiner-never-joins

**Found by** the fix of [joiner-pins-log](bug-joiner-pins-log.md).

**How it shows.** A node whose syncs take 30 ms longer restarts under a saturating load. Its shards keep two durable voters until the load slows down.

**Cause.** A joiner has one message of entries in flight, and nothing slows the writes until it has reached the end of the log.

**Open.** An intermediate form of the [pacing of copies](bug-starvation-evicts-stores.md) made the test pass and the final one does not; neither addresses the cause. Two fixes were considered and not built.
Larger messages help only where latency is the limit, and block the joiner's protocol loop for longer. Slowing commits to the joiner's pace lets one bad disk delay the writes of healthy shards for a whole copy.

**Test.** `LastingFaultTest.slowJoinerJoinsWhileWritesContinue`, expected to fail.
