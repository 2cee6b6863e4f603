# `shard recover` reported a cache's rows as kept before they were on disk

**Found by** the review of an earlier fix of forced recoveries, and reproduced by an independent test of known limits.

**Symptom.** The chosen cache was killed just after the reply. The shard came back healthy and empty, and no command had stated that loss.

**Cause.** The reply followed the registry's commit, and cold recovery accepted whatever the node's disk held.

**Fix.** The roster keeps the last index of the chosen replica, and cold recovery accepts no shorter log. The reply waits until the replica is on disk and leads, and fails if its node stops first.
The first attempt missed that a repeat under the same idempotency key returns the saved reply at once; it now waits too.

**Test.** `ForcedRecoveryTest.cacheThatRestartsBeforeItsRowsAreSavedLeavesTheShardUnavailable`.

**Cost.** The command takes as long as that checkpoint, which now runs at the urgent rate.
