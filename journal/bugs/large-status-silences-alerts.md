# A large status silenced the alerts

**Found by** an independent tester of monitoring.

**Symptom.** After about 20 retrainings of 1,200 deployments the gateway exported no gauges of sources or deployments, and `apply --wait` failed.

**Cause.** The whole status listed every generation of every admitted manifest, and passed 17 MiB. The gateway discarded the failure.

**Fix.** A whole status that does not fit omits unused manifests, then writers' positions, then the generations of routes, with a warning for each. That needs no new request, so it also serves the console, `backup` and older gateways. `apply --wait` asks in batches of 20 views. The gateway logs a failure, and `GenlockStatusUnavailable` alerts on it.

**Test.** `CatalogLimitTest.wholeStatusIsAvailableAfterManyRetrainings`, `AlertEndToEndTest`.

**Cost.** Such a status is encoded up to four times, in the background.
