# A replace load did not complete a lengthened window

**Found by** an independent test of aggregates.

**Symptom.** The prescribed load saved every event, but the window stayed `INCOMPLETE` for weeks.

**Cause.** The earlier retention's floor applied to every data version.

**Fix.** It does not apply to a version whose as-of time follows the change.

**Test.** `EventSourceTest.longerWindowNamesTheReplaceLoadThatCompletesIt`. The simulator's `EventChecker` demanded `INCOMPLETE` there, and now checks the window's events.

**Cost.** None.
