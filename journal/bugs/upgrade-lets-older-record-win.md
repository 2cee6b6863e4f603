# After the upgrade, a record with an older `_created_time` replaced the newer row

**Found by** an independent test of upgrades.

**Symptom.** The version of 06:00 replaced that of 12:00, which 0.3.0 had saved.

**Cause.** Rows of 0.3.0 have no stream origin, so every record of their millisecond supersedes them. The report's flag does not help: 0.3.0 set it only on rows that followed a delete.

**Fix.** Under `created_time`, `EarlierOrders` looks up the records that are dated before the writer's first start, and skips one whose stored row was created later. The order of rows is unchanged.

**Test.** `IngestModelTest.noReplayServesAnEarlierRecordAfterTheOrderChanged`.

**Cost.** A lookup for each such record, in sources that 0.3.0 has written.
