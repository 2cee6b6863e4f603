# After a change of `tie_order`, a replay served old rows again

**Found by** an independent test of Kafka ingestion.

**Symptom.** 48 of 185 reads during the replay returned earlier records.

**Cause.** Rows that were saved under `offset` have the tie value 0, so every replayed record of their millisecond superseded them.

**Fix.** The registry remembers the partitions that were read under `offset`. `EarlierOrders` looks up the backlog of such a partition, and skips a record if the stored row has a later offset. See [Kafka order across writers](../kafka-order-across-writers.md).

**Test.** `IngestModelTest.noReplayServesAnEarlierRecordAfterTheOrderChanged`.

**Cost.** A lookup for each key of such a backlog.
