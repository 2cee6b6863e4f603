# Labels during a restore were `NOT_FOUND`

**Found by** an independent test of the history.

**Symptom.** With a history node that ran before `genlock restore`, keys that had not been restored yet were `NOT_FOUND`, and their counts 0. Reads were refused at that time.

**Cause.** The node recorded a source as known and empty from its creation.

**Fix.** That of `history-before-initial-load-is-not-found`: a restored source is readable only from the end of its restore.

**Test.** `SourceCatalogTest.sourceIsReadableFromTheSealOfItsInitialLoad` and `KeyTimelineTest.nothingIsKnownBeforeTheSourceWasReadable`.
