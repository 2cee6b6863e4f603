# A record without a value lost to an earlier record of its key

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** A row that was dated after the timestamp of the delete that followed it stayed served, without a gap.

**Cause.** The delete is dated by its timestamp, and only rows behind a delete were looked up. A first fix missed a row of another partition that is read after the delete, a row with a later record timestamp, and a row of an earlier tie order.

**Fix.** `OrderCheck` compares the order of the positions with the order in which the two records were sent, whichever of them is read second. `BlockPipeline` defers such records until all earlier rows are saved, and looks their keys up before the write. See [Kafka order across writers](../kafka-order-across-writers.md).

**Test.** `IngestModelTest.recordWithoutAValueFollowsTheLogOrStopsTheNode`, and `RecordOrderTest`.

**Cost.** One lookup for each key of a batch of deletes, which is not pipelined. The node stops; the message names three remedies.
