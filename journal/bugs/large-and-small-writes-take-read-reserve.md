# One large write and many small ones leave a gateway's reads little memory

**Found by** reading [the fix for small writes](large-write-refuses-small-writes.md). Not shown on a running gateway.

**How it shows.** One write takes 7/8 of `MemoryBudget`, and small writes another 3/32. Reads keep 1/32 instead of 1/8, and get `OVERLOADED` beyond that.

**Cause.** The large write's share is capped at 21/32 in the part for writes, but at 7/8 in the whole budget.

**Fix.** A write counts with at most 25/32 against small requests, so with the small writes it leaves 1/8. It still counts in full against large requests, so none runs beside it.
Refusing the small writes would restore the earlier bug, and capping the share at 21/32 would admit large requests beside it.

**Test.** `MemoryBudgetTest.largeAndSmallWritesTogetherLeaveAnEighthToSmallReads`.

**Cost.** The estimates of the largest write and all small requests can sum to 86% of the heap instead of 81%.
