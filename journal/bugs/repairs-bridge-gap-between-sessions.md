# One push and one merged event bridged the pause between two sessions

**Found by** an independent test of the fix for [closed inputs](closing-push-input-hides-gap.md), which had caused it.

**Symptom.** An event was pushed beside a session, and another was loaded long after the session had stopped. Once it was closed and replaced, windows across the pause were `PRESENT`.

**Cause.** A merge load moved the end of the run of pushes, but its pause did not restart that run.

**Fix.** Merge loads pass through `ProgressEditor.trackPushRun` too.

**Test.** One more sequence of `EventSourceTest.successorHidesNoPauseInAnyOrderOfCloses`, which failed before the fix.
