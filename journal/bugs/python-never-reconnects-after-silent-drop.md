# Python kept a connection that was dropped silently

**Found by** an independent tester of the clients.

**How it showed.** All 15 writes in 75 s failed, while new connections worked.

**Cause.** The gRPC channel had no keepalive.

**Fix.** During calls it pings after 10 s, and closes the connection after 5 s without an answer.

**Test.** `test_failures.py`.

**Cost.** A gateway that pauses for over 5 s can lose the connection, which fails the calls on it.
