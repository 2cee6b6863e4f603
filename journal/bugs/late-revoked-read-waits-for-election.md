# A late read of a revoked manifest waits for a registry election

**Fixed** with [lease delegates](../lease-delegates.md). The node confirms the refusal with the lease delegates. `LeaseDelegateTest` replaces the test below. The rest describes the open bug.

**Found by** the author of [the design](../revocation.md).

**How it shows.** In the client's test, a read 10 s after the revocation, without a registry leader, fails after 2 s with `UNAVAILABLE` instead of `MANIFEST_NOT_ADMITTED`. It returns no value either way.

**Cause.** No read may be refused after an acknowledged promotion. From 3.1 s after a revocation, the lost leader may have acknowledged a promotion of that manifest which no reachable node has seen.

**Why it is open.** Nodes cannot tell the two cases apart. They could if every promotion of, or rollback to, a once revoked manifest waited 3.1 s or for all store nodes. That would slow an emergency rollback to improve an error code, and was not built.

**Test.** `RevocationTest.firstReadLongAfterARevocationIsRefusedWithoutTheRegistry`, expected to fail.
