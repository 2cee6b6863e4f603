# Repeating a load after a restore discarded the start of the history

**Found by** an independent test of the operator's tools. Release 0.4.0 has it too.

**Symptom.** After a restore, the operator repeated the last daily load and declared the source complete, as the manual says. It was then complete only since that load's start, so a 30-day count stayed `INCOMPLETE`.

**Cause.** The load deleted the earlier period, because the loss may have removed its events. The declaration then had nothing to join.

**Fix.** Such a period stays detached, and joins the history once a declaration has waived the loss. So the order of the load and the declaration no longer matters.

**Test.** `EventSourceTest.loadAfterALossJoinsTheEarlierPeriodOnlyAfterADeclaration`, which failed before the fix.

**Cost.** None.
