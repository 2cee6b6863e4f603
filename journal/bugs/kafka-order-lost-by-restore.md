# After a restore, a compacted topic's earlier record beat the later one

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** Two keys kept the values of their earlier records, and the source had no gap.

**Cause.** Restored rows are newer than the catalog, which has their created-time bases. Compaction had removed the record from which the replay would derive them.

**Fix.** The registry adds the marker for unsaved bases when a writer resumes from a restored checkpoint, so the ingest node reports missing offsets as a gap, [as after a crash](known-compaction-enabled-after-crash.md). Raising the bases above all restored rows was not chosen, because replayed records could then beat later pushes and corrections.

**Test.** `RestoredCatalogTest.restoredCheckpointMayLackTheBasesOfRestoredRows`; `KafkaRecordLossEndToEndTest` covers the marker.

**Cost.** The order itself is not recovered. A compacted topic with missing offsets between the backup and the resumption always gives a gap, unless the restore has `--no-gap`.
