# A promotion of many deployments to a large manifest held the registry for seconds

**Found by** `tools/extremes --seed 13 --max-latency 1`, on three shared cores.

**How it showed.** Other callers waited up to 3.8 s, while a flight recording showed the registry's loop in `RouteFeatures`.

**Cause.** From cluster version 3, a route names its manifest's features. They were decoded and matched again for each deployment.

**Fix.** A command computes them once for each manifest and set of generations.

**Test.** `CommandCostTest.promotionReadsItsManifestOnceForAllDeployments`, which allocated 860 MB for 1,000 deployments and 1,000 features.

**Cost.** None.
