# Pushed keys passed for those of the initial load

**Found by** an independent tester of the rollback gate.

**Symptom.** 180 new keys were pushed to the newer generation only, dated no later than the older one's newest row. The rollback passed, and they were `NOT_FOUND`.

**Cause.** The exemption for an initial load's additional keys tested only the event time.

**Fix.** The registry records the time of the initial load's seal, and only rows that were created by then are exempt. A new primary reaches the same result, because created times are stored. [One case remains](backdated-new-key-counts-as-history.md).

**Test.** `TableComparisonTest.keyThatIsCreatedAfterTheInitialLoadIsMissedAlsoAtANewPrimary`.

**Cost.** The rows of a snapshot [stay exempt](second-snapshot-makes-history-missed.md). Merging those additional keys a second time makes the older generation lag, until it gets them or a later snapshot. For generations from before cluster version 3, the upgrade stands in for the seal.
