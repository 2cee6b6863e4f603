# Under `tie_order: timestamp`, a delete lost to an earlier record of its partition

**Found by** an independent test of Kafka ingestion.

**Symptom.** A row whose producer's clock was 20 s ahead stayed served after its delete.

**Cause.** The check took the greater record timestamp for the later record, also within one partition.

**Fix.** A row with a lower offset counts as earlier if the partition has had a timestamp as late as the row's.

**Test.** `IngestModelTest.recordWithoutAValueFollowsTheLogOrStopsTheNode`, in which some timestamps decrease.

**Cost.** One more number for each partition in the resume state.
