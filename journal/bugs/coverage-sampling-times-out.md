# Bug: coverage-sampling-times-out

**Found by** an independent tester of the rollback gate.

**Symptom.** A promotion of 250 views on 192 shards never succeeded, because no node answered its status request within 2 s.

**Cause.** The first page of each view's scan in each shard had 512 rows whatever the request's limit, which made 16 million rows per node.

**Fix.** The limit of the request bounds the first page too. The variance of a short sample is now binomial: the Poisson bound would have refused a table whose sampled rows are all fresh.

**Test.** `FreshRowScanTest.smallLimitShortensTheFirstPageAndStillEstimatesAFreshTable`.

**Cost.** Beyond about 3,000 pairs of view and shard on a node, samples are smaller. A promotion whose coverage is near its limit is then refused as undecided, and must be split.

## The timeout

The smaller sample still had to end within 2 s, and each retry began anew, so the promotion never succeeded on busy nodes. A request that samples views now has 20 s, while its node sends heartbeats.
Rollbacks sample no views, and keep the 2 s. A timeout in proportion to the views would also have delayed the retry after a node's failure. `StatusTimeoutTest` checks both limits.

| Cores of the whole cluster, one run each | Before | After |
|---|---|---|
| 2 | 17.5 s | 7.6 s |
| 1 | Two attempts of 30 s fail | 15.5 s |

At a load average of 200 the runs were inconclusive: 7.7 s and a failed set-up before, and 17.3 and 11.1 s after.
