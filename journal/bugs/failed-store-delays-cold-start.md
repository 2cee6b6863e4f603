# One failed store node delays the start of a cluster on one machine

**Open.** A regression of the fix of [orderly-stop-lets-one-clock-start-time](orderly-stop-lets-one-clock-start-time.md); 0.4.0 starts in 10 s.

**Found by** an independent test of cold starts.

**Symptom.** All nodes shared a machine and had an address each. After 10 hours of downtime, all but a failed store node started. Reads were `UNAVAILABLE` for the 70 s of the test, and succeeded 4 s after that node started. By the code the wait is a tenth of the downtime. The log names neither the node nor the wait.

**Cause.** `RegistryNode.describeClockMembers` counts failed store nodes, and takes another host string for another machine. `ClusterClock.mayStartAlone` then treats the downtime as a clock step.

**Suggested fix.** Record each node's machine when it joins, or ignore a node that failed long before the last commit. Log the silent nodes and the remaining wait. Not tried, for lack of time.

**Test.** `SoleRegistryClockTest.onlyMachineStartsAfterTenHoursWithoutAFailedStoreNode`, expected to fail. The test before it is its control.
