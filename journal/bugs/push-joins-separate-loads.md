# One repair push hid a skipped load

**Found by** an independent test of aggregates.

**Symptom.** A 7-day count was `PRESENT` with 145 of 169 events.

**Cause.** The push counted as the time that the history had reached, so the next load touched it.

**Fix.** Undeclared pushes extend a loaded period only if they are [a stream](stated-load-discards-pushed-history.md). `Baseline.detachedPeriods` keeps the earlier ones, so loading the skipped day completes the window.

**Test.** `EventSourceTest.skippedLoadLeavesWindowsIncompleteUntilItRunsWhateverIsPushed` and `periodFromBeforeALossIsNotJoinedAgain`.

**Cost.** One new stored field.
