# One key with many distinct values ended all stores

**Found by** an independent test of aggregates at their limits.

**How it showed.** Reads of a key with 3 million distinct buyers ended three stores within 20 s.

**Cause.** A summary that was read at every tick was never evicted, its build checked no limit, and it kept all values of a step that had already failed.

**Fix.** A summary that grows beyond three eighths of the heap for all is dropped, however much it is read. A step keeps 4,608 values as lower bounds and counts the other inputs, so that a retraction needs no rescan. The summary is rebuilt only if retractions use up that margin.

**Test.** `AggregateReadsTest.summariesThatAreReadAtEveryTickStayWithinTheHardLimit` and `stepWithTooManyValuesTakesBoundedHeapAndIsExactAgainAfterRetractions`. All reads of the case succeed.

**Cost.** A key whose summary cannot fit is `UNAVAILABLE`, and its reads keep starting a build.
