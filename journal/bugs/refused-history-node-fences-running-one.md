# A refused history node had already fenced the running one

**Found by** an independent test of the history.

**Symptom.** A second node that named the same directory through a symbolic link ended the first, and was then refused by the registry.

**Cause.** The node published an index, which fences, before its first request to the registry.

**Fix.** It first compares its location with the registered one and exports the erasures. Once it has fenced its predecessor, it repeats requests that may succeed later instead of exiting.

**Test.** `HistoryEndToEndTest.checkRefusedNode`.
