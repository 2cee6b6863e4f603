# `tie_order` changed only the newest source generation

**Found by** an independent test of Kafka ingestion.

**Symptom.** The node of the older generation wrote records that always lost to those of the newer one's node.

**Cause.** A file defines one generation, and `apply` stored the setting only there.

**Fix.** `apply` gives the order to all generations that feed each other. The others follow from `offset` to `timestamp`, but not to `created_time`, which their topics may lack. The upgrade aligns the generations of 0.4.0.

**Test.** `KafkaOrderTest.tieOrderChangesInEveryGeneration`, and `upgradeGivesFedGenerationsTheTieOrderOfTheirFeeder`.

**Cost.** None.
