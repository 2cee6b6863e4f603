# An HTTP retry at another gateway undid a later write

**Found by** an independent tester of the clients.

**How it showed.** x=1 was written with an `Idempotency-Key`, then x=2 with the same event time. The retry of x=1 at a second gateway was served.

**Cause.** Each gateway kept the created times of its own last 100,000 keys in memory, so another or a restarted gateway gave the retry a newer one.

**Fix.** `SourceWriter` proposes the created time to the registry with `RecordWrite`, and uses the first proposal for the key. `WriteLedger` is part of the replicated state, and refuses a new key rather than forget one that is under 10 minutes old. Rows that all have `_created_time` need no record. Feast's write routes and `genlock push` use the same path.

**Test.** `RepeatedWriteTest`, `WriteLedgerTest`.

**Cost.** A keyed write without `_created_time` takes a registry commit, waits for elections, and is encoded twice. The cluster takes 250,000 of them in 10 minutes. A retry after its entry has expired is a new write. Below cluster version 3 the ledger is local to the gateway, as before.

**Rejected.** A time inside the key, such as a UUIDv7: it needs no state, but every existing caller with an opaque key would be refused or unprotected, and the caller's clock would order rows. The registry's reply cache: a stream of writes would evict the keys of rollbacks. A call that has neither a key nor created times cannot be told from a new write of the same rows, so no fix exists for it.
