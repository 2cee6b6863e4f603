# A source could return to `tie_order: offset`

**Found by** an independent test of Kafka ingestion.

**Symptom.** After the line was removed, a new writer's records lost to the earlier ones of their event time.

**Cause.** Only a writer's own resume state knew the earlier order.

**Fix.** `TieOrderRules` refuses every change but one from `offset` once records are saved, also through a new generation that feeds the old one.

**Test.** `KafkaOrderTest.tieOrderCanOnlyLeaveOffsetOnceRecordsAreSaved`.

**Cost.** A change between `timestamp` and `created_time` needs a new revision.
