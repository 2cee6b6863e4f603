# `genlock verify` failed on a load that was rightly refused

**Found by.** CI, after the fix of [snapshot-after-longer-retention-revives-deleted-rows](snapshot-after-longer-retention-revives-deleted-rows.md).

**Symptom.** `VerifyEndToEndTest` reported "no replace load succeeded" for a quiet period of 1.9 s.

**Cause.** Each process records a quiet period. That of a client process, which makes no loads, contained a refused load of the main process, but ended before the next one had succeeded.

**Fix.** A call other than a read or write counts in the period that ends last of those that contain it. A history with one period is judged as before.

**Test.** `HistoryCheckerTest.judgesARefusedLoadByTheQuietPeriodThatEndsLast`.

**Cost.** None.
