# A reread row that was never saved hid a Kafka delete

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** After a restart, a key with a row that had been rejected as future-dated survived a delete.

**Cause.** That row was valid by then, and became the key's only cached winner.

**Fix.** [The cache has a winner for each millisecond](corrected-row-hides-kafka-delete.md).

**Test.** `PartitionOrderTest.laterRowThatTheStoreLacksHidesNoDelete`.

**Cost.** None beyond that fix.
