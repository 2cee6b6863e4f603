# A merge load without `--complete-since` completed windows

**Found by** an independent test of aggregates.

**Symptom.** One event of ten days ago made a 7-day count `PRESENT` for a source that had begun seconds before.

**Cause.** The load's date became the first write, the snapshot or the start of the push input, and each of these dated the history.

**Fix.** Such a load of events is dated by its seal, fills no earlier pause, and never moves the start back.

**Test.** `EventSourceTest.loadThatStatesNoPeriod*` and `EventGateOracleTest`.

**Cost.** A start that 0.4.0 has moved back stays until a replace load.
