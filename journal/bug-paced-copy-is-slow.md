# A paced copy takes long on a slow link (open)

**Found by** an independent review of changed tests.

**Symptom.** `copyOfShardsEvictsNoStore` got half the rows and 90 s instead of 60 s when copies became paced. With its first workload, the catch-up and the reshard have not ended after 60 s. An eviction that was seen with it then did not show again. On real processes at 50 Mbit/s, a drain took 42 s instead of 21 s, beside twice the writes.

**Cause.** Copies start at 1 Mbit/s and yield to writes.

**Fix.** None. The first workload is a test again.

**Test.** `SaturatedLinkTest.catchUpWithALargeLoadEndsWithinAMinute` and `reshardOfALargeLoadEndsWithinAMinute` are expected to fail.

**Cost.** None.
