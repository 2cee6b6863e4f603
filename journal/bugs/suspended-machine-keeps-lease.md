# Bug: suspended-machine-keeps-lease

**Found by** a review of the assumptions in `docs/guarantees.md` against the brief, which allows machines to pause.

**How it showed.** In the simulator, a store node that was suspended for 10 s and then could not reach the cluster served a row that had been overwritten meanwhile. A suspended Java or Python client returned a reply after its lease.
A reader also kept serving the old rows of a scheduled or promised entry, for which a suspension of 200 ms sufficed.

**Cause.** All of these deadlines were on the monotonic clock, which stands still while a machine is suspended.

**Fix.** A second clock, the lease clock, adds every forward jump of the wall clock to the monotonic time (`SuspensionMeter`). It measures each permission: both leases of a store node, the client's and the gateway's checks,
the hiding of an entry and a witness's promise as its reader sees it. Waits, such as the fence time, and cluster time stay on the monotonic clock, for which standing still is safe. Python takes the longer of both clocks' durations.

**Tests.** `MachineSuspensionTest`, `EntryVisibilityTest.suspensionCounts*`, `SuspensionMeterTest` and Python's `test_lease_ends_while_the_monotonic_clock_is_suspended`.

On real processes, a store node and its registry were stopped for 6 s, and a preloaded library then set the store's monotonic clock back by that time. Resumed alone, it served reads before the fix, and answers `LEASE_EXPIRED` with it.

**Cost.** Two more clock readings for each check, which were not measured. A forward step of a wall clock ends that node's lease until its next renewal, and makes that client repeat its reads in flight.

**Rejected.** Adding the jumps to the monotonic time itself: one wrong wall clock would then shorten a fence. `CLOCK_BOOTTIME`: the client runs on Java 17 without native calls, and on other systems than Linux.

**Limit.** A process cannot notice a suspension in which both clocks stand still. That remains an assumption.
