# A load into a new generation made the live one `INCOMPLETE`

**Found by** an independent test of the gate's fixes.

**Symptom.** A load of recent events into the wider generation silently ended the history of the one that it feeds.

**Cause.** [The same fix](stated-load-discards-pushed-history.md), and a check of the period that looked only at the named generation.

**Fix.** A load that does not touch the history of a fed generation leaves its progress as it is, and warns.

**Test.** `EventSourceTest.loadIntoAFeederNeverEndsTheHistoryOfTheFedGeneration`.

**Cost.** Such a generation stays as old as its last own period.
