# A replace load over HTTP could be sealed after a refused collision

**Found by** an independent test of loads.

**Symptom.** A `rows` call was refused for [colliding events](events-merge-in-second-grouping.md), and `seal` then succeeded.

**Cause.** Each grouping saves its copy alone, so the first had the event that a later one refused. `ReplaceLoad` remembers a failed write, but a gateway keeps no state of a load, and a call that is refused as invalid otherwise saves no row.

**Fix.** `SourceWriter.writeSnapshotRows` abandons the load if it has sent the rows to several groupings and one refuses them. A call that is refused before that can still be corrected.

**Test.** `DataVersionEndToEndTest.httpLoadIsAbandonedIfOnlySomeGroupingsSaveAnEvent`.

**Limit.** A call that ends with a retryable error may also have reached only some groupings. It must be repeated before the seal, as for any source.
