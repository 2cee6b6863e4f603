# A promotion's source copy never ended on a modest link

**Found by** an independent test of large clusters.

**Symptom.** With 64 shards and links of 100 Mbit/s, `promote` returned after 9 of 106 MiB. The cells never finished the copy, and refused all reads from then on.

**Cause.** Every shard requested a page of 256 KiB at once. Closures queued behind the pages and expired, and pages that came after 1 s were discarded and requested again. An expired replica reported that it lacked no source.

**Fix.** `SourceCopyWindow` limits the requested bytes of a shard loop, and follows the pages' round trip. A replica reports its missing sources also while it is expired, and is not listed again before it has them. See [the decision](../voters-as-fallback.md).

**Test.** `CellAvailabilityTest.promotionEndsAfterACopyThatDelaysNoClosure`.

**Cost.** `SourceRequest` gains a field. A copy starts with pages of 4 KiB, and stays that slow while the round trip exceeds 75 ms.
