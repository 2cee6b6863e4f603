# A write that the next primary commits is dated too early

**Open.** 0.4.0 has it too.

**Found by** the fix of [unobserved-stall-backdates-write](unobserved-stall-backdates-write.md), as its limit. It was shown only in the simulator.

**Cause.** A new primary cannot tell whether its predecessor had committed the last entry: after every restart that entry counts as uncommitted. Dating it at the takeover would postdate writes that had been served for hours.

**What a fix needs.** The history must make the entry's keys `INCOMPLETE` between its creation and the takeover, which needs a second time in each block. For an idle shard that is all the time since its last write, unless commits are saved too. It was not tried.

**Test.** `ChangeTimeTest.writeThatOutlastsItsPrimaryIsDatedAtItsCommit`, expected to fail.
