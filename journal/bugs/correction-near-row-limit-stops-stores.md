# A correction of a row at the size limit ended the store nodes

**Found by** an independent tester of the latest fixes, before the release of 0.3.0.

**Symptom.** After the correction of a row whose record was within 32 bytes of 8 MiB, two of three store nodes exited, and again at each start.

**Cause.** The record gained its trailer after its size was checked. Row blocks allow for that, but the table did not, so the committed entry could
not be applied.

**Fix.** The table's limit includes the trailer, which also lets such a log be applied.

**Test.** `RowTableTest.holdsTheLargestRecordAfterItHasGainedATrailer`.

**Cost.** None.
