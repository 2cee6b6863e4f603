# A gateway with a wrong clock stayed healthy

**Found by** an independent tester of the cluster.

**How it showed.** With its clock 2 minutes ahead, it refused fresh rows with `CLOCK_SKEW`, while `/health` gave 200.

**Cause.** A gateway judges staleness as a Java client does, and its health ignored its clock.

**Fix.** `/health` fails while the clock is over 5 s from cluster time, and the error names the gateway.

**Test.** `CreatedTimeTest` covers the measurement. `/health` itself was checked only with the reproduction script.

**Cost.** Such a gateway still refuses the reads that reach it. If a sole registry node's clock is wrong, all gateways report it.

**Rejected.** Trusting cluster time alone: with one registry node, that node's wrong clock would then give wrong statuses.
