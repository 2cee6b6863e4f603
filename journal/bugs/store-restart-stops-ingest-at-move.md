# A store restart made an ingest node exit at a correctly moved event

**Found by** an independent test of moved events. No release had this bug.

**Symptom.** Under `offset` order, the node exited with the message for colliding ids while a store node restarted.

**Cause.** The node has eight blocks in flight, and a handover reorders them. A moved event then met its old version before the retraction of an earlier block, and the primary refused it.

**Fix.** [That record is now contested](collision-stops-ingest-without-remedy.md), and the node writes it again before its next checkpoint.

**Test.** `KafkaEventCollisionEndToEndTest.collisionUnderOffsetOrderWaitsForItsRepair` shows the same outcome at the primary. No test reorders the blocks of a real node.

**Cost.** None.
