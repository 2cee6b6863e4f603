# A first replace load ended the refusal for missed deletes

**Found by** an independent test of the gate.

**Symptom.** The rollback passed after the load, and served five deleted keys.

**Cause.** The load dropped the tombstones, and any first load could lack keys.

**Fix.** It may lack keys only if no write preceded it. `SourceProgress.firstRowMicros` records the first write of any kind.

**Test.** `GenerationComparisonTest.firstSnapshotMayLackKeysOnlyIfItIsTheFirstWrite`. `droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey` no longer gives the old generation five keys of its own, because they cannot be told from missed deletes.

**Cost.** If the stream starts before the export, and the export lacks keys of the old generation, a rollback needs a declaration. One new stored field.
