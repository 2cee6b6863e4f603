# After a client's own change, a zone's loss failed the next read of its open readers

**Found by** an independent test of the core, first in a record of requests.

**Symptom.** 40 clients opened a writer session, and 3 s later a zone was paused. The next read of 6 of them timed out, and 8 more took over 0.9 s.

**Cause.** A read must see the client's own changes, so it waited for a new lookup if its route was older than that epoch. It ignored that every ping confirms the routes, and the lookup went to the silent node.

**Fix.** `RouteEntry.computeMinimumEpoch` accepts a route that a ping has confirmed at that epoch, as the poll of the active model already did.

**Test.** `ActiveModelTest.readAfterAnOwnChangeNeedsNoLookupOnceAPingHasConfirmedItsRoute`, which fails without the fix.

**Limit.** A read before the next ping still needs the lookup.
