# A large apply stalled other callers

**Found by** an independent tester of large catalogs.

**Symptom.** During an apply of 600 views, `status`, new manifests and data rollbacks waited 30 s.

**Cause.** One thread ran all background work, and each retry of the apply was checked again.

**Fix.** Definitions are checked on a thread of their own, and a retry under the same idempotency key joins the running attempt.

**Test.** `CatalogLimitTest.statusDoesNotWaitForTheThreadThatChecksDefinitions`. It now holds the queue of definitions instead of all background work.

**Cost.** One more thread. Applies and plans still wait for each other.
