# A repeat over HTTP had another key than its first attempt

**Found by** the developers, from a lead of an independent tester of the Python client.

**Symptom.** On real processes, a Java write with the key `zürich` or `job ` was repeated over HTTP, and undid a later write of equal event time. So did the repeat of a plain write whose key had the prefix `repeat-of:`.

**Cause.** A header loses its outer spaces and is decoded as Latin-1, and only corrections removed the prefix. Each repeat thus had a new key.

**Fix.** `IdempotencyKeySyntax` refuses such keys in the Java client, and so at gateways, and in the command line before it sends them. It covers administrative changes too, where a rollback would have acted twice.

**Test.** `IdempotencyKeyTest`, which failed before the fix. On real processes each of the three keys is now refused.

**Cost.** A program with such keys must encode them.

**Leads that did not reproduce**, on real processes at cluster versions 2 and 3:

| Lead | Result |
|---|---|
| `repeat-of:` after 50,000 other keys have evicted its own from the reply cache | `CONFLICT`, and the later row stays. `FailedCorrectionTest.repeatIsRefusedAfterTheReplyCacheHasEvictedItsKey` checks it. |
| A split correction whose key has 128 characters, with the internal suffix `:reserved` | Accepted, because the registry allows 256. Its repeat kept the later row. |
