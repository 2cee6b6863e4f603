# A delete hid a later record of its key in another partition

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** Under `tie_order: timestamp` the key stayed `NOT_FOUND`, without a gap.

**Cause.** The check used the deletes and the offsets of the row's own partition.

**Fix.** Under that order every superseded row is compared with the stored one by record timestamp, and so is a delete before its write, because it may be read second. See [Kafka order across writers](../kafka-order-across-writers.md).

**Test.** `IngestModelTest.recordWithoutAValueFollowsTheLogOrStopsTheNode`.

**Cost.** Under `timestamp`, a lookup for the rows of each block that has a superseded row.
