# A correct bulk move of events stopped an ingest node at every start

**Found by** an independent test of moved events. No release had this bug.

**Symptom.** 110,000 moved events were read before their retractions, which lay behind a backlog in another partition. The node exited, and so did every restart.

**Cause.** It keeps at most 100,000 contested records, and took more for colliding ids, although it had not read the rest of the topic.

**Fix.** At the limit it discards them and holds its checkpoint. Once it has read the topic to its end, a new pass starts from that checkpoint, and meets the saved retractions. It stops only if that pass reaches the limit too, and then each restart reads any repair.
Pausing the partitions with contested records was rejected: a retraction or a repair can lie behind them in the same partition.

**Test.** `KafkaEventCollisionEndToEndTest.bulkMoveIsReadAgainOnceItsRetractionsAreSaved`.

**Cost.** Such a backlog is read twice.
