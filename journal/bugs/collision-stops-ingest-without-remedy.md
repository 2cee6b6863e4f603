# Under `offset` order, one colliding event stopped an ingest node for good

**Found by** an independent test of moved events. No release had this bug.

**Symptom.** The node exited at an event with the time and id of another key's. The repair comes through the topic, so every start exited again before it had read the repair.

**Cause.** The primary refused a record without a tie value, as it refuses a push, on the assumption that one partition delivers a retraction before its moved event.

**Fix.** It [contests](events-merge-in-second-grouping.md) every colliding record of a stream, whatever the tie order. The refusal remains for pushes and loads, because clients of 0.4.0 ignore a contested row.

**Test.** `KafkaEventCollisionEndToEndTest.collisionUnderOffsetOrderWaitsForItsRepair`.

**Cost.** None.
