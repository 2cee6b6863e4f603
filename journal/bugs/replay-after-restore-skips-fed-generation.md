# A replay after a restore did not reach the fed generation

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A backup scanned `orders@1` before `orders@2`, which feeds it. After the restore and the replay, 128 keys were missing from `orders@1`,
and its gap was closed.

**Cause.** That of [costly-feature-skips-acknowledged-write](costly-feature-skips-acknowledged-write.md): a row that the written generation held
was not projected.

**Fix.** The same. A row that any fed generation lacks is evaluated and merged.

**Test.** `EntryProducerTest.costlyReplayReachesAFedGenerationThatLacksItsRows`.

**Cost.** No further cost.
