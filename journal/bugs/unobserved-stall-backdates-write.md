# A stall that the history node does not see still backdates a write (open)

**Found by** the fix of `history-backdates-stalled-write`, as its limit.

**Symptom.** A write waits out the loss of two voters while the history node is down. Labels in that time get its value, which no read returned yet.

**Cause.** The log holds only the time at which an entry was created.

**Attempt.** The primary noted in memory, at each tick, until when an entry was still undecided, and dated the commit by that. The test still failed: 6 s after the voters returned, the registry moved the primary, and its successor had no notes. The change was dropped.

**What would work.** Before it decides an entry that has stalled, the primary appends an empty entry with the present time, so both commit together, and `ChangeReader` looks one entry ahead. That changes the commit path and costs a round trip after each stall. It was not built.

**Test.** `ChangeTimeTest.stalledWriteIsDatedAtItsCommitWithoutAPoll`, expected to fail.
