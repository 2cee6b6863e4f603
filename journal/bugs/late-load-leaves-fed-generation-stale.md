# One late load leaves a fed generation `STALE`

**Found by** an independent test of the gate's fixes. It is a regression of [an earlier fix](load-into-new-generation-discards-fed-history.md).

**Symptom.** Nightly loads went into generation 2, one of them after its successor. Generation 1 had every row, but its watermark stayed at the end of the late day.

**Cause.** `SourceManager.sealLoad` forgets a period that does not touch a fed generation's history. The late load closes the first gap, and the forgotten period becomes the next.

**Fix.** `Baseline.laterPeriods` keeps up to 64 such periods, and each load adds those that the history then reaches. The warning names the period to load.

**Test.** `EventSourceTest.lateLoadIntoAFeederAdvancesTheFedGenerationThroughLaterPeriods`, and `EventCoverageOracleTest`.

**Cost.** One new stored field.
