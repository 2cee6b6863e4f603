# A task that closes its session before each restart never lags (open)

**Found by** an independent tester of the gate's fixes.

**Symptom.** With `max_lag` 8 s and another producer that pushed, a session was opened and closed every 3 s for 24 s without a checkpoint. A promotion passed. Without the closes it was refused.

**Cause.** `InputEditor.keepUnstartedLag` keeps only a lag that exists at the close, and the next open resets `openedMicros`.

**Fix.** None. Keeping `openedMicros` if the writer reopens within `max_lag` of its close was rejected by reasoning: a healthy periodic job that opens, writes and closes without a checkpoint sends the registry the same commands, and would lag too. The registry does not see a session's rows. A fix needs a close that states whether the task succeeded, or a checkpoint from every such job.

**Test.** `SessionRestartContinuityTest.taskThatClosesBeforeEachRestartLags` is expected to fail.
