# A clock step on the only registry node deleted rows

**Found by** an independent tester of clocks and leases.

**Symptom.** The wall clock of the only registry node was 40 days ahead for 4 s. Every row with a retention of 30 days was deleted, and cluster time stayed ahead.

**Cause.** A sole node followed its own wall clock, and a committed time is a floor for ever.

**Fix.** From cluster version 3 on, a sole node reads each store node's wall clock when it gets a heartbeat, and applies the same rules as a group:
the median, or of two clocks the one that has not stepped. After a restart it commits nothing until two clocks agree or three have answered.
A limit on the step alone would not cover a clock that is wrong at the start, and could not follow a real correction.

**Test.** `SoleRegistryClockTest`.

**Cost.** Two new messages for each heartbeat, with one registry node only. With one store node whose clock differs by over 200 ms, a restarted registry waits until one is corrected.
Processes on one machine count as separate clocks, and a new cluster's first time is still the registry's alone.
