# A snapshot ended a loss although a lost event was dated after it (partly open)

**Found by** an independent test of the core. Release 0.4.0 has it too.

**Symptom.** An event that was dated 4 minutes ahead was lost in a `shard recover`. The prescribed snapshot could not hold it, but made the windows `PRESENT` again.

**Cause.** The loss ended at the time of the recovery.

**Fix.** A loss of an event source lasts until its newest reported event. Requiring 5 more minutes of every snapshot was rejected, because it would delay each ordinary repair.

**Test.** `EventSourceTest.snapshotEndsALossOnlyFromTheTimeOfItsNewestEvent`, which failed before the fix.

**Open.** The registry does not know the events of the last seconds before a failure, nor those after a backup. The find's script kills the node at once, so it still shows the bug. `snapshotMustReachALostEventThatNoShardHasReported` is expected to fail.
