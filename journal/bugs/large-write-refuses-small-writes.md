# One large write made a gateway refuse all other writes

**Found by** `tools/extremes --seed 13 --max-latency 1`, on three shared cores.

**How it showed.** Writes of 32 small rows got `OVERLOADED` for 1 to 3.4 s, about 30 times in 15 minutes.

**Cause.** [The part of the memory for writes](waiting-writes-starve-gateway-reads.md) had no reserve for small requests, unlike the whole budget, so one large body took all of it.

**Fix.** Both use one class, which keeps an eighth for small requests.

**Test.** `MemoryBudgetTest.largeWriteLeavesAnEighthOfThePartForWritesToTheSmallOnes`.

**Cost.** An eighth less memory for concurrent large writes.
