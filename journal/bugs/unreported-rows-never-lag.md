# A source of corrections or unsealed loads never lagged

**Found by** an independent test of the gate.

**Symptom.** Rollbacks passed however long its producer had stopped.

**Cause.** Without a first write, rule 3 judged nothing.

**Fix.** Such a source lags from its last write, which also becomes its baseline at the first push.

**Test.** `UnprovedProgressTest.rowsThatProveNoProgressLagAfterTheirLastWrite`.

**Cost.** None.
