# One large write and many small ones leave a gateway's reads little memory

**Open**, priority 3. **Found by** reading [the fix for small writes](bug-large-write-refuses-small-writes.md). Not shown on a running gateway.

**How it shows.** One write takes 7/8 of `MemoryBudget`, and small writes another 3/32. Reads keep 1/32 instead of 1/8, and get `OVERLOADED` beyond that.

**Cause.** The large write's share is capped at 21/32 in the part for writes, but at 7/8 in the whole budget.

**No fix yet.** Refusing the small writes restores the earlier bug. Capping both shares at 21/32 admits more requests beside a write that may need 3/4 of the heap, which risks an `OutOfMemoryError`. Neither was built.

**Test.** `MemoryBudgetTest.largeAndSmallWritesTogetherLeaveAnEighthToSmallReads`, expected to fail.
