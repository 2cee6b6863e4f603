# A loaded row lost to a delete with equal times, and the load succeeded

**Found by** an independent tester, as a lead.

**Symptom.** The row counted as superseded but not as [tied](tie-between-loads-differs.md), although a training set takes the later file's row.

**Cause.** The test for a tie included the tombstone flag.

**Fix.** It compares only the times.

**Test.** `EntryProducerTest.loadedRowThatLosesToADeleteWithEqualTimesIsReportedAsTied`.

**Cost.** Such a load now fails after its seal, like any other tie.
