# After an upgrade, the second node gave the old generation a gap for saved records

**Found by** an independent tester of the Kafka connector.

**Symptom.** The node of an added column rejected records that the first node had saved under 0.2.0. The old generation got a lasting gap.

**Cause.** A retraction spares the ranges of other writers, and the conversion to cluster version 3 created none.

**Fix.** The conversion gives each writer the range from its start to its position. A first node's range still restarts after a loss of its own.

**Test.** `ContinuityUpgradeTest.feederRetractsNothingThatTheOldWriterDeliveredBeforeTheUpgrade`.

**Cost.** None.
