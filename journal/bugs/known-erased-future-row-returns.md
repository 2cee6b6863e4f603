# The replay of an erased future row was served

**Found by.** The developers, who documented it; a tester reproduced it.

**Symptom.** A row dated 2 minutes ahead was erased, pushed again and served.

**Cause.** The erasure was dated before the row, and recognized it only by the epoch in its trailer. A replay gets a new epoch.

**Fix.** Each replica tracks the latest time of any row, tombstone or archived row. The registry asks the primaries of the entity's shards, and dates the erasure no earlier. Such a record has
`coversStoredRows`, and its time alone decides. The erasure is `EXECUTED` only after that time.

**Test.** `SweeperTest.replayOfAnErasedFutureRowIsIgnored` and two tests in `ErasureTest`. The history checker judges an erasure by its time alone, and reports one that is dated before an acknowledged row.

**Cost.** While any row of the entity is dated in the future, `erase` waits for it, up to 5 minutes, and ignores the erased keys' rows up to then. An erasure is not recorded while one of the entity's shards has no
primary. The fix needs cluster version 3.

**Rejected.** Dating the erasure 5 minutes ahead if a shard does not answer: an erasure during any failover would then wait that long and drop ordinary writes.
