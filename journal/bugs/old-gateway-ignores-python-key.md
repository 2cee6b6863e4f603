# A gateway of 0.2.0 ignores the idempotency key of a Python write

**Found by** an independent tester of [repeated corrections](../repeated-corrections.md).

**Symptom.** A correction that was repeated with its key through a gateway of 0.2.0 replaced a later write.

**Cause.** gRPC `WriteRows` of 0.2.0 does not read the `idempotency-key` metadata, and no response confirms the key.

**Fix.** Python sends a caller's key with the new method `WriteKeyedRows`, which a gateway of 0.2.0 refuses before it writes. A correction with a generated key still uses `WriteRows`, so programs of 0.2.0 work at either gateway.
Its error names a [prefixed key](unrecorded-correction-repeat-undoes-write.md), whose repeat is refused if the first gateway ignored the key.

**Rejected.** A response that confirms the key comes after the rows are saved. After a dry run, the next request can reach another gateway.

**Test.** `test_keyed_write_fails_if_the_gateway_ignores_the_key`.

**Cost.** One more gRPC method. Other gRPC callers must choose it themselves.
