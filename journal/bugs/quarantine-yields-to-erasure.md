# An erasure or a nearly full disk deletes the writes that `shard recover` has lost

**Open.** It is what remains of [recovery-discards-intact-rows](recovery-discards-intact-rows.md).

**Cause.** `PURGED` promises that no file of a store node holds an erased row, so a purge deletes every copy that precedes the erasure, also one that ran while the node was down. No copy is made unless twice its size and 384 MiB are free. The node logs both cases.

**Why it stays.** Keeping the copy would break the erasure's promise, or hold every erasure until an operator acts. Erasing within the copy needs a second set of tables in memory and the primary's rules for erased keys, on a node that is rejoining. That was not built.

**Test.** `ForcedRecoveryTest.lostRowsOutlastTheErasureOfAnotherKey`, expected to fail.
