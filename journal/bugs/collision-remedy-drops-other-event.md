# The printed repair of two colliding events removed one of them

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** Under `tie_order: created_time`, the operator retracted one event and sent the other again as it was. The later grouping then lacked it.

**Cause.** A retraction has no first key in a later grouping, so it removes the other event too. That one's repeat lost to it by its old created time.

**Fix.** The message and the manual now require a later time than the retraction's. An unchanged repeat still loses, because it cannot be told from a replay.

**Test.** `KafkaEventCollisionEndToEndTest.noCheckpointPassesAnEventThatOneGroupingLacksUntilItsIdIsRepaired` follows these steps. No test checks the text.
