# First reads of a large manifest stalled the registry

**Found by** an independent tester of limits.

**Symptom.** 200 concurrent first reads of a manifest of 13 MB made the store nodes lose their leases.

**Cause.** Each read fetched the manifest, and the registry encoded each reply on the loop that grants leases.

**Fix.** A gateway shares one fetch per manifest. The registry encodes manifests on a thread of their own, once for all concurrent requests.

**Test.** `CatalogLimitTest.manifestIsNotEncodedOnTheLoopThatGrantsLeases`.

**Cost.** One more thread.
