# One failed store node delayed the start of a cluster on one machine

A regression of the fix of [orderly-stop-lets-one-clock-start-time](orderly-stop-lets-one-clock-start-time.md); 0.4.0 starts in 10 s.

**Found by** an independent test of cold starts.

**Symptom.** All nodes shared a machine and had an address each. After 10 hours of downtime, all but a failed store node started. Reads were `UNAVAILABLE` for the 70 s of the test, and by the code for a tenth of the downtime. The log named neither the node nor the wait.

**Cause.** A start took every other host in an address for another machine, and waited for its clock.

**Fix.** The leader saves the hosts whose monotonic clock is its own, and a start waits only for other hosts. The log names them and the remaining wait.

**Rejected.** Ignoring nodes that had failed before the stop brings the clock bug back, because after an orderly stop all have.

**Test.** `SoleRegistryClockTest.onlyMachineStartsAfterTenHoursWithoutAFailedStoreNode`, and the test after it for a node that has left the machine.

**Cost.** One more field in the registry's state, and a commit when it changes. A node that has not run since the upgrade from 0.4.0 still counts as another machine, until it is removed.
