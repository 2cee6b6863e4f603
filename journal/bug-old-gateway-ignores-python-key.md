# A gateway of 0.2.0 ignores the idempotency key of a Python write (open)

**Found by** an independent tester of [repeated corrections](repeated-corrections.md).

**Symptom.** A correction that was repeated with its key through a gateway of 0.2.0 replaced a later write.

**Cause.** gRPC `WriteRows` of 0.2.0 does not read the `idempotency-key` metadata, and no response confirms the key.

**Possible fix, not attempted.** The response could confirm the key. The rows are saved by then, so a refusal needs a request that the old gateway rejects, such as a new method.
A dry run is not enough, because the next request can reach another gateway. The upgrade steps now put gateways before Python and gRPC clients.

**Test.** `test_keyed_write_fails_if_the_gateway_ignores_the_key` is expected to fail.
