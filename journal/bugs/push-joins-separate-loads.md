# One repair push hid a skipped load

**Found by** an independent test of aggregates.

**Symptom.** A 7-day count was `PRESENT` with 145 of 169 events.

**Cause.** The push counted as the time that the history had reached, so the next load touched it.

**Fix.** Undeclared pushes do not extend a loaded period. `Baseline.detachedPeriods` keeps the earlier ones, so loading the skipped day completes the window.

**Test.** `EventSourceTest.skippedLoadLeavesWindowsIncompleteUntilItRunsWhateverIsPushed` and `periodFromBeforeALossIsNotJoinedAgain`.

**Cost.** A pushed source that is repaired by a load must declare `push` in `inputs`, or give the load its original start. One new stored field.
