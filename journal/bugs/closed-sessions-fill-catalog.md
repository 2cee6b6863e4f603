# Closed writer sessions filled the catalog

**Found by** an independent tester of limits.

**Symptom.** After about 1,300 jobs with names of their own, every apply was refused, also after `gc`.

**Cause.** A closed session was evicted only when its source had 256 writers.

**Fix.** From cluster version 3 on, `gc` evicts the oldest closed sessions beyond 1/8 of the registry's limit, in the same way, unless they were used within the rollback window.

**Test.** `CatalogLimitTest.closedSessionsDoNotFillTheCatalog`.

**Cost.** An evicted writer opens without positions. The end of a session has no time, so its opening or last checkpoint counts as its last use.
