# One merge load hid the whole time until a new stream began

**Found by** an independent test of the fix for [closed inputs](closing-push-input-hides-gap.md). Release 0.4.0 has it too.

**Symptom.** A load stated its period, and the next file had no `--complete-since`. A topic that began much later was taken to continue them, so windows across the pause were `PRESENT`.

**Cause.** Merge loads are the input `push` until the first session opens. It then ended without a close, and the session inherited its start.

**Fix.** That takeover closes it, with the last unbroken period of the loads.

**Test.** Three more sequences of `EventSourceTest.successorHidesNoPauseInAnyOrderOfCloses`, which failed before the fix.

**Cost.** None.
