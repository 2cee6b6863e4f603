# Backdated rows of a later load were not compared

**Found by** an independent tester of the latest fixes.

**Symptom.** Two generations that do not feed each other got the same replace load. A second load of the newer one alone added and changed rows that were dated before the first one's as-of time. The rollback passed, and the older generation lacked them.

**Cause.** `TableComparison.isRequired` ignored every row up to the target's as-of time.

**Fix.** The rows of the other generation's snapshot count if it has a higher data version number or a later as-of time. The shard reports them as dated just after the target's snapshot, so the registry's rules stay.

**Test.** `GenerationComparisonTest.backdatedRowsOfALaterLoadAreMissed` and `backdatedRowsStayMissedAfterAReloadOfTheOldExportUntilTheirLoadIsRolledBack`.

**Cost.** A job that loads different keys into two generations makes the one that it loads first lag. The refusal gives the target's as-of time as the rows' date. Of two snapshots with equal as-of times, the one loaded last counts as the right one, even if it is the older file.
