# A dry run of a seal released a load's memory

**Found by** an independent tester of the HTTP API.

**Symptom.** After `load/seal?dry_run=true`, two loads were admitted for 120% of the free memory.

**Cause.** The leader released the reservation before it checked the seal.

**Fix.** It releases it after a seal has been applied.

**Test.** `MemoryAdmissionTest.dryRunOrRefusalOfASealKeepsTheReservation`.

**Cost.** None. A source still has one reservation, which concurrent loads of that source share.
