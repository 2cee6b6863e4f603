# A promotion seemed to pass onto a generation that lacked a key

**Found by** simulator seed 150009215 at 6aa613dc, one of at least 13,000. Diagnosed from its trace at 79ae4caa.

**Symptom.** The checker reported that `sim_risk@1` was promoted while it lacked key 0 of a newer source generation.

**Cause.** The checker was wrong, and the gate was right.

| Time | Event |
|---|---|
| 2.8 s | Generation 2 saves key 0. Rollouts to generation 1 are refused from then on. |
| 14.28 s | A later row of key 0 is sent to generation 1. The primary logs it and fails, so no reply arrives. |
| 16.14 s | The client's retry is refused with `INSUFFICIENT_MEMORY`, and the call fails with that code. |
| 17.71 s | The new primary reports the row, with the write time 14.28 s. The promotion passes. |

`SourceLag` counted a write as sent only if it succeeded or failed with a retryable code. The client's manual says that rows may be saved after any failure but that of validation, and `RowChecker` already assumed so.

**Fix.** The checker first counted every refused write as sent, with which the seed passed at 79ae4caa. That also excused a rollout after a write that had saved nothing. `SourceLag` is now as strict as before, and the simulator's `RefusedWrites` adds a refused row to the history only if it finds the row on a store node's disk.

**Test.** `HistoryCheckerTest.acceptsRollbackAfterAFailedWriteOnlyIfItsOutcomeIsUnknown` and `GenerationComparisonTest.rowCountsOnceItIsSavedWhateverItsWriterLearns`.
