# A repeated gRPC write undid a later write

**Found by** an independent tester of the clients.

**How it showed.** The identical `WriteRows` request of x=1, sent again after x=2 with the same event time, was served.

**Cause.** The request had no identity, so each attempt got a new created time.

**Fix.** `WriteRows` takes the metadata `idempotency-key`, and Python's `write_rows` an `idempotency_key`. See [the HTTP bug](known-http-retry-at-other-gateway.md) for the mechanism.

**Test.** `RepeatedWriteTest`, `test_writes.py`.

**Cost.** As for HTTP.
