# A summary that cannot fit evicts those of other sources (open)

**Found by** an independent test of the limit on summaries. 0.4.0 fails that test too.

**How it showed.** On a 1 GiB store, a client kept reading one key with 600,000 distinct values. A third to a half of the reads of another source's large keys were `UNAVAILABLE`, for 10 to 18 s at a time.

**Cause.** Each read restarts the build that exceeds the hard limit. After each denial, `SummaryMaintainer.update` evicts even required summaries, although no eviction can make enough room.

**Suggested fix.** Evict required summaries only if the denied one then fits. Retry a denied build with a backoff, and name the reason in that key's error. It was found too late to test a change of eviction.

**Test.** `AggregateReadsTest.summaryThatCannotFitEvictsNoRequiredSummary`, an expected failure. The other key keeps its summary under a limit that holds both.
