# `genlock verify` reported wrong answers after a step of the wall clock

**Found by** a full CI run on a virtual machine that was suspended during it.

**Symptom.** `VerifyEndToEndTest` reported thousands of violations of P2, P3 and P4. All outdated reads were the client process's, while the main process read rows "before" they were sent. In the same run, `DefinitionChangeEndToEndTest` reported fresh rows as `STALE`.

**Cause.** Each process dated its calls by the monotonic clock plus its own measurement of the wall clock, so a step between the two measurements shifted one history. A step of 50 ms with libfaketime gave the same three kinds of violation. In the second test the log has no line for 14 s, and its last recorded read is 15 s before the test's end by the wall clock: cluster time followed the step, while the history and the rows' event times did not. `STALE` was right.

**Fix.** The client process gets the main process's offset, so the order needs no uncertainty, where it had 50 us. If the wall clock has moved by over 250 ms, a report of violations begins by saying so, and still fails.

**Test.** `VerificationTest.clientProcessRecordsOnTheClockOfItsParent` and `HistoryClockTest`, both written with the fix. On real processes, the run with the step of 50 ms failed before the fix and passes after it.

**Cost.** None. A suspension of the whole machine can still fail a run.
