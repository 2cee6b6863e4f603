# A delete that both generations received closed the gate

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** After the newer generation's initial load, the older one had a gap for every stale key that the load omitted.

**Cause.** [The fix for missed deletes](replace-forgets-missed-delete.md) counted every dropped tombstone.

**Fix.** It counts only if another generation holds a live row of its key, at one lookup per generation and dropped tombstone.

**Test.** `GenerationComparisonTest.droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey`.
