# The coverage gate answered at random when most rows were stale

- **Found by** an independent tester of rollouts.
- **Symptom.** Repeated promotions sometimes passed at 1% coverage, and were sometimes refused at 100%.
- **Cause.** Each view drew its own 512 random rows per shard, few of them fresh, and the gate took the estimates as exact, even 0.
- **Fix.** `FreshRowScan` reads in hash order until it has 512 fresh rows or the table ends. A scan that reaches its share of the request's 128 MiB first reports a variance,
  and `CoverageCheck` then needs a margin of 3 standard deviations, unless the new generation reads the same rows by definition.
- **Tests.** `FreshRowScanTest` and `CoverageCheckTest`, added with the fix.
- **Cost.** A promotion reads more stale rows, and is refused if its sample is inconclusive. The variance is reported from cluster version 3.
  A sample of 512 fresh rows still has a standard error of up to 4.4% per shard, so a ratio near the limit can be judged either way.
