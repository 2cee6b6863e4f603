# An empty congestion interval stopped a node's copies for good

**Found by** the simulator, as a livelock in seed 79200104. Copies were not paced in any release.

**How it showed.** `CopyBudget` set a timer every nanosecond, and sent nothing.

**Cause.** `CongestionController` set its next timer before it read the clock. After a pause between the two, the next interval could end at the same clock reading. Its rate was 0 / 0, and the mean rate and the copy limit stayed NaN.

**Fix.** It reads the clock first, so no interval is shorter than its timer.

**Test.** `PausedCopyTest`. It was not shown on real processes, where it also needs two equal readings of the clock.

**Cost.** None.
