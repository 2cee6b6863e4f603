# Bug: coverage-sampling-times-out

**Found by** an independent tester of the rollback gate.

**Symptom.** A promotion of 250 views on 192 shards never succeeded, because no node answered its status request within 2 s.

**Cause.** The first page of each view's scan in each shard had 512 rows whatever the request's limit, which made 16 million rows per node.

**Fix.** The limit of the request bounds the first page too. The variance of a short sample is now binomial: the Poisson bound would have refused a table whose sampled rows are all fresh.

**Test.** `FreshRowScanTest.smallLimitShortensTheFirstPageAndStillEstimatesAFreshTable`.

**Cost.** Beyond about 3,000 pairs of view and shard on a node, samples are smaller. A promotion whose coverage is near its limit is then refused as undecided, and must be split.
