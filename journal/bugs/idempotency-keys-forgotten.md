# A gateway forgot recent idempotency keys

**Found by** an independent tester of the clients.

**Symptom.** After 100,000 keyed writes, a retry whose key was 3,000 writes old undid a later write.

**Cause.** The keys were in a Caffeine cache, whose admission policy prefers old entries to new ones of equal frequency.

**Fix.** `WriteAttempts` evicts in insertion order. A retry at another gateway, after a restart or after 100,000 newer keys is still not recognized; that is the separate bug `known-http-retry-at-other-gateway`.

**Test.** `WriteAttemptsTest`.

**Cost.** Keyed writes share one lock, for one map operation.
