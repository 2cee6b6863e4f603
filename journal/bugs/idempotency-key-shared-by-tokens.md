# Two tokens shared an idempotency key

**Found by** an independent tester of roles.

**Symptom.** A rollback under a key that another token had used returned that token's reply, and did nothing.

**Cause.** The reply cache had one namespace.

**Fix.** On a cluster with credentials, from version 3 on, the leader prefixes the key with the token's name, and mixes it into the hashed key of a write. Doing so in the gateway was rejected: during a rolling upgrade, a retry through another gateway would have acted twice. Without credentials a retry may state another name, so keys stay shared.

**Test.** `RolloutTest.callersDoNotShareIdempotencyKeys` and `callersDoNotShareTheKeysOfWrites`.

**Cost.** Keys from before `cluster upgrade` stay shared until they expire.
