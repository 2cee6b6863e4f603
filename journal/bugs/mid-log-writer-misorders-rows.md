# A writer that starts after a delete misorders the rows that follow it

**Found by** `PartitionOrderTest`, at seed 28. It was not run against a broker. After that failure the test started writers within the log only in the mode that generates no such rows,
which hid the bug until a review restored those starts.

**Symptom.** A record without a value is followed by two rows of its key and millisecond, with one event time and their own `_created_time`. A new writer starts after the delete and is the first to save the second row.
The first row stays served, although the second has the later `_created_time`. Of 1,000 seeds, 5, 28, 313, 451, 583 and 794 fail, all with this sequence.

**Cause.** The first row is stored with the time of its offset, because it follows the delete. The new writer reads nothing before its start, and the tombstone has left the store,
so the second row keeps its stated time, which is lower. It is a third trigger of [the forgotten delete](forgotten-delete-misorders-rows.md).

**Fix.** That of the forgotten delete: the stored row says that it follows a delete, and what it stated.

**Test.** In `PartitionOrderTest`, `secondRowSupersedesTheFirstIfAWriterStartsAfterTheirDelete`, and `offsetOrdersDeletesIfWritersStartWithinTheLog`, which includes the six seeds again.
