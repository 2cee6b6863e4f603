# The liveness checker could report a kind of call that had succeeded

**Found by** a review of commit 8f707c85.

**How it showed.** Only in a constructed history: a quiet period held a refused and a successful replace load, and was reported as having no successful one.

**Cause.** A call counted only in the last of the periods that contain it. That is right for a refusal, but also withheld a success from the earlier periods.

**Fix.** A success counts in every period that contains it.

**Test.** `HistoryCheckerTest.countsASuccessfulLoadInEveryQuietPeriodThatContainsIt`.

**Cost.** None.
