# A replace load was acknowledged without its memory reservation

**Found by** the developer of [an earlier fix](new-leader-forgets-reservations.md), and reproduced in a unit test.

**Symptom.** A leader that lost its term between a load's start and its reservation acknowledged the load, so the next leader did not count its memory.

**Cause.** The leader ignored a failure of the second commit.

**Fix.** The request fails with that commit's `UNAVAILABLE`, as after a crash of the leader. The retry under its idempotency key gets the same load, and reserves the memory.

**Test.** `MemoryAdmissionTest.replaceLoadIsAcknowledgedOnlyWithACommittedReservation`.

**Cost.** One retry. Other work can still be admitted before it; the store nodes' own limit then applies.
