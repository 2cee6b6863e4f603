# One stream took the memory of all sources

**Found by** an independent tester.

**How it showed.** After one source had filled the table memory, a source of 50 rows could add no key.

**Cause.** Writes were checked only against the node's total.

**Fix.** The last 3% are kept for source generations that hold at most 3% of the node's table memory.

**Test.** `TableMemoryTest.oneStreamLeavesMemoryForASmallSource`.

**Cost.** A large source stops growing at 97% instead of 100%.

**Not covered.** There is no quota: a large source that grows still stops the growth of other large ones.
