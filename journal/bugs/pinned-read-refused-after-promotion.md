# A read that named the promoted generation was refused

**Found by** an independent tester of the clients.

**How it showed.** After an acknowledged promotion, 163 of 200 such reads in a second client failed with `CONFLICT`.

**Cause.** The client confirmed the refusal at its metadata node, which renews its lease only for routes that it refuses itself, and so answered from its old image.

**Fix.** The client first sends `RenewLease`, and resolves the route at the epoch of the reply. Concurrent reads share one request, at most every 20 ms.

**Test.** `GenerationSafetyTest`.

**Cost.** Such a refusal waits for the registry. The new request needs cluster version 3.
