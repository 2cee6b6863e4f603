# A repeated correction undid a later write

**Found by** an independent tester of the clients.

**How it showed.** A correction over gRPC was repeated after an ordinary later write, and replaced it.

**Cause.** Each attempt recorded a new correction epoch. Over HTTP the key kept the epoch, but only one gateway knew the created time.

**Fix.** All interfaces call `SourceWriter.overwritePart`, which takes the epoch and [the created time](known-http-retry-at-other-gateway.md) from the idempotency key. A correction without a key gets a random one, which a retryable failure names.

**Test.** `RepeatedWriteTest`, `test_writes.py`.

**Cost.** One more registry commit per correction.
