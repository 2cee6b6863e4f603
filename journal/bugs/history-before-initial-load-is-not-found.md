# Labels before a source's initial load were `NOT_FOUND`

**Found by** an independent test of the history.

**Symptom.** After a column was added, labels between the `apply` and the load were `NOT_FOUND` for 20 of 20 keys, without a warning. Reads were refused at that time.

**Cause.** The history node records a new table as known and empty from its creation.

**Fix.** The registry saves when a source generation became readable, the history's index copies that time, and every earlier label is `INCOMPLETE`. That covers a running restore too.

**Test.** `SourceCatalogTest.sourceIsReadableFromTheSealOfItsInitialLoad` and `KeyTimelineTest.nothingIsKnownBeforeTheSourceWasReadable`.

**Cost.** The history's index has format 2, which 0.4.0 refuses. For a source that 0.4.0 had loaded, the time was never saved, so labels before that load stay `NOT_FOUND`.
