# The next day's load made a served aggregate `INCOMPLETE`

**Found by** an independent test of aggregates.

**Symptom.** Daily loads with `--complete-since` and without `--as-of` dropped the earlier history without a word.

**Cause.** Such a load ends at its newest event, so the next one does not touch it.

**Fix.** The seal refuses a load without `--as-of` that does not continue the history, and names the start that does. With `--as-of` it warns, and keeps the earlier period for when the time in between is loaded. Requiring `--as-of` always would break the commands that 0.4.0 documents.

**Test.** `EventSourceTest.loadWithoutAsOfTimeMustContinueTheHistory`.

**Cost.** A new refusal.
