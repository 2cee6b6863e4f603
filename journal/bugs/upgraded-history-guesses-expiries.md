# A history that 0.4.0 began went on guessing expiries

**Found by** an independent test of upgraded histories.

**Symptom.** A row was served as `STALE` after the upgrade. Once the retention was shortened, training gave that label the request view's default. Without a change of the retention, labels just after an expiry were `INCOMPLETE`.

**Cause.** `ShardFollower` resumed the open segments of 0.4.0, which have no removals. For those, `KeyTimeline` estimated the removal from the newest retention.

**Fix.** Such a segment ends with a scan as soon as its source can expire rows. The index keeps the longest retention that the node has seen, and the estimate for older labels uses that one.

**Test.** `HistoryScenario.resumeSegmentsWithoutRemovals`, `SourceCatalogTest.longestRetentionOutlastsShorterOnesAndRestarts`, and `KeyTimelineTest.shortenedRetentionProvesNoEarlierAbsence...`.

**Cost.** One scan of each source that has a retention. `Source.maxRetentionMicros` is a new field of the index, and 0 if absent.

**What remains.** [A retention that was shortened under 0.4.0](history-lacks-earlier-retention.md).
