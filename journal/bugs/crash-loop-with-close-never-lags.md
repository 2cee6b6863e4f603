# A task that closed its session before each restart never lagged

**Found by** an independent tester of the gate's fixes.

**Symptom.** With `max_lag` 8 s and another producer that pushed, a session was opened and closed every 3 s for 24 s without a checkpoint. A promotion passed. Without the closes it was refused.

**Cause.** `InputEditor.keepUnstartedLag` keeps only a lag that exists at the close, and the next open resets `openedMicros`.

**Fix.** A writer without any checkpoint that reopens within `max_lag` of its own close keeps `openedMicros`. A checkpoint or a close with token 0 ends the lag.

**Test.** `SessionRestartContinuityTest`.

**Cost.** A healthy job that opens and closes a session that often, and never checkpoints, sends the same commands and lags too. It must checkpoint, as the manual asks of every session.
