# A Python client hung in a forked worker

**Found by** an independent tester of the clients.

**How it showed.** With a client in the parent, a new client in the child blocked past its timeout.

**Cause.** The child has gRPC's process-wide state without its threads.

**Fix.** Such a process sends the same gRPC calls over HTTP/1.1 with the standard library.

**Test.** `test_writes.py`. It was seen to pass; only the reproduction script was seen to hang.

**Cost.** One connection per write there. A parent that uses gRPC through another library is not detected.
