# A machine that booted first with a wrong clock set cluster time

**Found by** an independent test of the fix of `known-clock-step-on-one-machine`, which had caused it.

**Symptom.** Three machines each ran a registry node and a store node. One booted some seconds early, with a clock 40 days ahead. The others adopted its time, and live rows were deleted.

**Cause.** Groups now read store clocks at their start, and after 2 s two processes of one machine sufficed, even without a quorum.

**Fix.** One machine sets the time, or confirms a step by its duration, only if it runs a majority of the registry. While a node on another host is silent, a start also treats the time since the last commit as a step.

**Test.** `ClusterClockTest.machineThatBootsFirstDoesNotSetTheTimeWithItsOwnStoreNode`, `machineThatIsCutOffWithItsOwnStoreNodeFollowsNoStep` and `soleNodeWaitsForOtherHostsForATenthOfTheTimeSinceItsLastCommit`.

**Cost.** If only the registry's machine returns after an outage, the registry waits for a tenth of that outage.
