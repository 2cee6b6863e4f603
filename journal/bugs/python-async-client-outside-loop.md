# An asyncio client failed if it was created before its loop

**Found by** an independent tester of the clients.

**How it showed.** Its first call raised `RuntimeError`.

**Cause.** The gRPC channel was bound to the loop that was current in `connect_async`.

**Fix.** The first call opens the channel.

**Test.** `test_failures.py`.

**Cost.** None.
