# A Kafka delete silently lost to the row before it

**Found by.** Reading `BlockPipeline`, which checked only the opposite order. Reproduced with a real broker.

**Symptom.** A row dated 2 s ahead was followed by a record without a value. The node kept running, and the key stayed served.
An event time from a faster clock, or at the end of a window, is enough.

**Cause.** Such a record is dated by its timestamp, and the later time wins.

**Fix.** The node stops if the stored row is of an earlier record and has a later time. It looks the key up only if the delete's block had a superseded row, or an unacknowledged block has a later time.

**Test.** `RecordOrderTest.deleteOlderThanItsPrecedingRowStopsTheNode` and the two tests after it.

**Cost.** A replay looks up its deletes. Under `tie_order: timestamp`, "earlier" means by record timestamp, so a delete whose timestamp also precedes that of the row's record still counts as late.

**Rejected.** Lifting the delete to the stored row's time, which makes its position depend on the store. Reusing `--accept-rows-older-than-delete`, whose users want deletes to win.
