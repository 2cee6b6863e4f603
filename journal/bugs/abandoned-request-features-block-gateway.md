# Four reads of a request view block a gateway

**Found by** an independent test of overload.

**How it showed.** Reads of 10,000 candidates with long lists kept every processor of a gateway busy for over a minute after their callers had left.

**Cause.** Request features were computed without a deadline, on virtual threads that never yielded.

**Fix.** `ComputationLimit` runs between vectors. It yields every 2 ms, and fails the read with `TIMEOUT` once its lease has ended.

**Test.** `GatewayServerTest.requestFeaturesThatOutlastTheLeaseFailTheRead`.

**Cost.** One reading of the clock for each vector with an interpreted feature. A read that computes for over about 3 s now fails; its reply would have outlived the fence.
