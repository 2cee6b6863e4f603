# A merge load released the memory of a running replace load

**Found by** an independent tester, as a lead.

**Symptom.** After a small merge load, a further load was admitted for the memory that a replace load of the same generation had reserved.

**Cause.** The leader kept one reservation for each source generation.

**Fix.** A generation's merge load and its replace load have one each.

**Test.** `MemoryAdmissionTest.mergeLoadKeepsTheReservationOfAReplaceLoad`.

**Cost.** None. Concurrent merge loads of one generation still share a reservation, because the registry cannot tell them from a rerun.
