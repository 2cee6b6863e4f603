# A change that waits for delegates fails with "no reply"

**Found by** an independent test of the lease delegates.

**How it showed.** With four of five stores killed, `rollback` blamed the healthy node instead of naming the delegates.

**Cause.** `RequestRetrier` kept only the last attempt's failure, and the deadline nearly always cuts that attempt short.

**Fix.** A local timeout no longer replaces an error that a node has sent.

**Test.** `LeaseDelegateTest.changeThatWaitsForDelegatesNamesThemButADryRunDoesNotWait`.

**Cost.** None.
