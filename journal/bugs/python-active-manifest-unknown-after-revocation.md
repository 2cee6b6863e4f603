# Python could not learn the active manifest after a revocation

**Found by** an independent tester of the clients.

**How it showed.** `get_active_manifest_id()` raised `MANIFEST_NOT_ADMITTED` at a restarted gateway.

**Cause.** The answer needed an open reader.

**Fix.** With `active_manifest_only`, `DescribeReader` resolves the route without one.

**Test.** `test_readers.py`.

**Cost.** None.
