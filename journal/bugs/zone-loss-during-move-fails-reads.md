# Bug: zone-loss-during-move-fails-reads

**Found by** `genlock verify`: 36 and 233 failed reads in runs 4 and 7 of [fault-testing.md](../fault-testing.md).

**How it showed.** In the simulator, a move of all three voters of a shard passed through a roster with two voters in one zone. The loss of that zone took the primary and a commit witness, and delayed reads.
With five voters, the loss of the primary's zone made reads of a row in flight time out without any move.

| Cause | Fix |
|---|---|
| A joiner replaced the first surplus voter by name, whatever its zone. | It replaces a voter without data, or else one that shares a zone. A primary that must leave prefers a successor that stays. |
| The witnesses were the first two other durable voters by name. | Those in other zones come first. |
| The witnesses' proof covered the next term only if one of them led it. With five voters, the kill of one primary held reads for 740 ms. | The next primary adds itself to the list. A reader needs all members, so a longer list is safe. |
| A new primary went on with the move while it waited for the fence, and handed over. No proof covers a second change of term. | It proposes nothing before its first decision while readers are departing. |

**Tests.** `InFlightRowsTest.zoneIsLostDuringAMove`, `zoneIsLostWithFiveVoters` and `successorOfThePrimaryIsNoWitness`, each seen to fail without its fix, and the store's `RosterChangeTest`.

**Cost.** A primary can hand over earlier in a move. After a failover, joiners wait for the fence, as commits do. No message changes: a reader of 0.2.0 ignores the longer list, and waits as before.

**Failed attempt.** The first fix alone left reads of 117 ms, because the whole roster changed during the failover.

**Limit.** Run 7 lost a zone just after a partition in which voters had been replaced, probably within the remaining zones. A shard then loses two of three voters. Its survivor cannot know whether the other two have served the row in flight, and
making it the only witness would let its own failure block that row. The same holds for a zone that is lost in the milliseconds between a handover and the new primary's first commit.
