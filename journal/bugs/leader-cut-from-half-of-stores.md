# A registry leader that half of the store nodes cannot reach stays leader

**Fixed** with [lease delegates](../lease-delegates.md). A follower now also starts an election if most voters of one shard turn to it. The test passes. The rest describes the open bug.

**Found by** one of 500 simulator seeds. A registry node that could not send to the three original store nodes was elected after three more had been added.

**Symptom.** Reads waited until the cut ended, although the other four registry nodes reached every store node. No answer was wrong.

**Cause.** A leader is replaced if most store nodes cannot reach it. Three of six are not most, even if they hold every replica of a shard. With two added nodes instead of three, the same script passes.

**Fix.** None. The rule would have to count the shards that the leader leaves without a majority, instead of nodes.

**Test.** `LastingFaultTest.registryLeaderThatHalfOfTheStoresCannotReachIsReplaced` is expected to fail.
