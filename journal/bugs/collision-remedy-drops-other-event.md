# The printed repair of two colliding events removed one of them (partly open)

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** Under `tie_order: created_time`, the operator retracted one event and sent the other again as it was. The later grouping then lacked it.

**Cause.** A retraction has no first key in a later grouping, so it removes the other event too. That one's repeat lost to it by its old created time.

**Fix.** The primary now [contests](events-merge-in-second-grouping.md) every record of a stream that loses to a retraction in a later grouping; before, only one that tied. If the first grouping supersedes it too, it was a replay.
Otherwise the groupings disagree, so no checkpoint passes the record, and the node logs that it needs a later time.

**Open.** The retraction itself still removes the other event until that is written again, and a push with an old `_created_time` loses silently.

| Way | Why not |
|---|---|
| Send the first key with a retraction, and ignore it at another key's event | The result would depend on the order of arrival. An event that moves from A to B and is retracted there stays live if B's retraction meets A's version. |
| Contest pushes that lose to a retraction too | A push cannot wait. It would be refused whenever a concurrent or failed retraction has reached only the later grouping. |

**Test.** `KafkaEventCollisionEndToEndTest.noCheckpointPassesAnUnchangedRepeatThatLosesToAnotherEventsRetraction`. `EventCollisionTest.retractionOfARefusedEventKeepsTheOtherOne` is expected to fail.

**Cost.** A replay writes each retracted event to the first grouping twice.
