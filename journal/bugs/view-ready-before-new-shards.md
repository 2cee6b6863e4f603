# A view became READY before the new shards of a reshard had it

**Found by** an independent tester, as a lead.

**Symptom.** A view that was applied while a reshard was sealed became `READY` on the old shards' reports. By the code, its reads would then fail until the new shards had backfilled it, and the registry would ignore a failure of that backfill. Only the state was reproduced.

**Cause.** A new shard reports once it has all views that it knows, and that report stays valid when a view is added.

**Fix.** At cluster version 3 no backfill completes while its keyspace is sealed. Afterwards the serving shards report it.

**Test.** `SealedReshardTest`.

**Cost.** Such a view becomes `READY` only after the seal has ended.
