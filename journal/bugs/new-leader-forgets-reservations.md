# Bug: new-leader-forgets-reservations

**Found by** a review of [memory-admission.md](../memory-admission.md).

**How it showed.** After an election a second load was admitted, although it did not fit beside a running one. The store nodes' own limit then failed either load midway.

**Cause.** Reservations were only in the leader's `MemoryLedger`.

**Fix.** From cluster version 3 on, the leader logs each reservation before it replies, with the nodes' memory use at that time, and logs its end. A new leader starts from those, and credits the growth since. Backups hold none.

**Tests.** `MemoryAdmissionTest.loadKeepsItsReservationUnderANewLeader` and `snapshotHoldsOnlyTheReservationsOfRunningLoads`.

**Cost.** Two more commits for each load, two commands and a snapshot field.

**Limit.** A replace load's reservation is the commit after its start. An election between the two was [handled later](election-loses-replace-reservation.md).
