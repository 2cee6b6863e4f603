# One late load leaves a fed generation `STALE`

**Found by** an independent test of the gate's fixes. It is a regression of [an earlier fix](load-into-new-generation-discards-fed-history.md).

**Symptom.** Nightly loads went into generation 2, one of them after its successor. Generation 1 had every row, but its watermark stayed at the end of the late day.

**Cause.** `SourceManager.sealLoad` forgets a period that does not touch a fed generation's history. The late load closes the first gap, and the forgotten period becomes the next.

**Open.** The fed generation must store such periods. `Baseline.detachedPeriods` holds only those before the history, so that needs new stored state. Reverting the earlier fix would let a load end the history that live models read.
One load since the fed generation's watermark repairs it.

**Test.** `EventSourceTest.lateLoadIntoAFeederAdvancesTheFedGenerationThroughLaterPeriods`, expected to fail. `loadSinceItsWatermarkMakesAFedGenerationCurrent` checks the repair.
