# One read can hold rows of two data versions (open)

**Found by** the developers, who documented it.

**Symptom.** During the switch to an empty snapshot, one simulated read of 100 keys returned 67 rows of the replaced version.

**Cause.** Each shard switches with an entry of its own log, and a reply does not name the data version.

**Fix.** None. A client could read again until all shards agree, but the replies and the read path would need each table's version, and reads across shards would fail for as long as one shard has no primary to switch it. Reads are promised to continue then. Serving both versions until the last switch avoids that, but is another design than [the rename](data-versions.md). Neither was built.

**Test.** `VersionSwitchTest.oneReadHasRowsOfOneDataVersion` is expected to fail.

**Promise.** None is broken. Release 0.2.0 states that a vector is not a snapshot, and that one can hold rows of both versions while `SWITCHING`. Each row is linearizable, and every shard switches once one has.

**Detection.** A client cannot detect the mix today. A reply's epoch is that of the node's lease, which is the same before and after a shard's switch, and a row's tag names only its generation. In a simulation that killed one of six store nodes at the seal, reads were mixed for 1.2 s. A client that retried would have stalled or failed them, although reads are promised to continue after one node's failure.
