# Selections exhausted a gateway's heap

**Found by** an independent tester of the clients.

**How it showed.** About 1,000 reads with different `features` lists ended a gateway of 1 GB.

**Cause.** Each reader kept 16 selections that no limit weighed, and Feast's cache ignored the heap size.

**Fix.** One `SelectionCache` of 1/8 of the heap holds those of all APIs, weighed by their features and strings.

**Test.** `RequestMemoryTest`. It tests the new class, so only the reproduction script was seen to fail.

**Cost.** None.
