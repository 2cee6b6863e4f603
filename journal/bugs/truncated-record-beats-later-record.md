# After a truncation, a lost record beat later ones, and a new writer closed the gap

**Found by** an independent test of Kafka ingestion.

**Symptom.** The key served a record that the topic no longer had, and the source had no gap.

**Cause.** The broker gives the offsets of lost records to new ones. Only the writer that noticed it knew of the loss.

**Fix.** A checkpoint reports the truncation, and the registry applies its loss to every writer of the partition. Under `offset`, later records get their leader epoch as tie value. If the epoch did not change, every writer stops. See [Kafka order across writers](../kafka-order-across-writers.md).

**Test.** `IngestModelTest.noReplayServesAnEarlierRecordAfterTheOrderChanged`, `RecordOrderTest.truncationWithoutANewLeaderEpochStopsEveryWriterUntilTimestampsOrderIt` and `KafkaOrderTest.truncationStaysAGapUnderEveryWriter`.

**Cost.** 8 bytes for each later row of that partition. New fields in the checkpoint, the resume state and the catalog.
