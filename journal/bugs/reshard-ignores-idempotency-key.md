# Bug: reshard-ignores-idempotency-key

**Found** as a lead in a review, and reproduced in a unit test.

**How it showed.** A reshard that was repeated under its idempotency key started again, even if its first attempt had been refused.

**Cause.** The placement planner starts a reshard, so the request never reached the catalog's memory of replies.

**Fix.** The leader looks the key up first, and from cluster version 3 on logs the reply before it sends it. A restore drops such replies, because the restored cluster has other shards.

**Tests.** `RestoredCatalogTest.reshardRunsOnceForItsKeyInEachCluster` and `refusedReshardStaysRefusedUnderItsKey`.

**Cost.** One command, and one more commit for each reshard.

**Limit.** The start and the reply were two commits, until [a later fix](election-loses-reshard-reply.md).
