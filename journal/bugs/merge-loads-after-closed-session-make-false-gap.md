# Merge loads after a closed session left a false gap

**Found by** an independent test of the fix for [merge loads before a stream](merge-load-hides-gap-before-stream.md), which had caused it.

**Symptom.** Merge loads continued without a pause, while a trial session was opened and closed. When the real session began, the windows became `INCOMPLETE`.

**Cause.** After the first takeover the loads recorded no new start, so the second one closed them with an empty period.

**Fix.** The first merge load after the last input was closed records its start.

**Test.** Two more sequences of `EventSourceTest.successorWithoutAPauseLeavesNoGap`, which failed before the fix.
