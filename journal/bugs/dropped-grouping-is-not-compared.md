# Rule 4 skipped a grouping that the other generation lacked

**Found by** an independent test of the gate.

**Symptom.** The producer moved to a generation without the grouping by zone. A rollback passed, and served a count of 5 instead of 100.

**Cause.** Generations were looked up by the name of the grouping, and an empty list passed. Retirement, salvage and the surveys used the same lookup.

**Fix.** `ComparisonPlanner.listPairings` pairs a grouping with that of the same entities in every separate generation. Where there is none, the first grouping stands in, with the longest lookback and the earliest start of those that it represents. Event sources without common entities need a declaration.

**Test.** `EventGateOracleTest`.

**Cost.** One more comparison for such a pair. A view of the first grouping shares its refusals.
