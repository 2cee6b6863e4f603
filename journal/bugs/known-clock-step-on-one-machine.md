# A clock step of one machine deleted live rows and moved cluster time for good

**Found by** the review of the fix of `sole-registry-clock-step`, and reproduced by an independent test of known limits.

**Symptom.** One machine ran the registry and two of three store nodes, and its clock was 40 days ahead for 4 s. Rows with a retention of 30 days were deleted, and every later write was dropped. A default `cluster up` ended the same way.

**Cause.** `ClusterClock` took the median of one reading for each process, and followed a forward step at once. A committed time is a floor for ever.

**Fix.** Readings carry the monotonic time, by which `ClockReadings` groups them into machines, and each machine has one vote. The store nodes count whenever the registry has fewer than three machines, which replaces the tie-breakers.
A step of the only machine leaves the time unconfirmed. See [the decision](../one-clock-per-machine.md).

**Test.** `SoleRegistryClockTest.stepOfTheMachineOfMostNodesIsNeverCommitted` and `onlyMachineResumesWithThePresentTime`; `ClusterClockTest.twoRegistryNodesOnOneMachineDoNotOutvoteTheThird`, `startWaitsForThePeerOnAnotherMachine` and `followerIgnoresAStepOfItsMachineWhileTheLeaderCommits`.

**Cost.** Two messages between nodes gain a field. A cluster on one virtual machine that is paused without its kernel's knowledge refuses requests for a tenth of the pause, unless its registry is restarted.
A cold start on one machine waits up to 2 s for nodes that do not return.
