# Bug: new-leader-forgets-reservations

**Found by** a review of [memory-admission.md](memory-admission.md).

**How it shows.** After an election a second load is admitted, although it does not fit beside a running one. The store nodes' own limit then fails either load midway.

**Cause.** Reservations are only in the leader's `MemoryLedger`.

**Open.** No fix was tried. A merge load has no log entry before its seal, so a fix needs a new command and snapshot field, or loaders that renew their reservation.

**Test.** `MemoryAdmissionTest.loadKeepsItsReservationUnderANewLeader`, expected to fail.
