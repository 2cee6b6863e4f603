# A read held two data versions of an event source, one in each grouping

**Found by** an independent test of the core: 41 of 23,709 reads during replace loads.

**Cause.** Each grouping has its own ids, so the client took the groupings for unrelated sources.

**Fix.** A store node subtracts the grouping's index from both ids. Creation, loads, rollbacks and restores all give the groupings consecutive ids.

**Test.** `GroupingSwitchTest`.

**Cost.** A read of several groupings waits until the last shard of each has switched.
