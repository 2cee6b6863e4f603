# Rows with their own created time are misordered after a forgotten delete

**Found by** `PartitionOrderTest`. It was not run against a broker.

**Symptom.** A record without a value is followed by two rows of its key and millisecond, with one event time and their own `_created_time`. The second loses if its created time precedes that of the first one's record,
and the node forgets the delete between them: by about 80,000 other records, or by a restart that does not read it again.

**Cause.** The store does not say that a row's created time was raised, nor that a tombstone came from a record without a value. For the second reason, by the code, a forgotten delete is ordered by created times if the topic has
a later `_delete` row, and a pushed delete can be taken for a forgotten one, so that a later record of the same event time wins despite a lower `_created_time`.

**Fix.** From cluster version 3, such a delete and the rows that follow it are stored with an `OffsetOrder`: a flag, and the created time that the record stated. The stored row then holds all that the node's cache does.
The guess from two time bounds whether a tombstone had a value is deleted, with its checkpoint marker.

**Test.** `PartitionOrderTest`, which now leaves out no seed or sequence, passed 50,000 seeds in each mode. `KafkaRecordLossEndToEndTest.storeOrdersTheRowsThatFollowAnExpiredDelete` uses a real store.
On real processes, 18,000 random records of 1,500 keys in one millisecond were read across expiry, restarts, an added column, a reshard, a kill of all stores and a restore. Before the fix 407 keys ended wrong, and after it none.

**Cost.** Such a row takes 8 more bytes, and it and the tombstone use the tables' verbatim layout. A row with a `_created_time` needs a read if it is dated no later than a forgotten delete. Before, its created time had to be so too.
A backlog of only such rows took 28,000 rows/s instead of 45,000, in one run each on four cores of a busy machine.
Records that were saved before cluster version 3 have no flag.

**Rejected.** Reading the stored times alone [closed the case of one row](restart-separates-delete-from-row.md), but a raised row equals a row that stated that time.
A flag without the stated time would let a second row win despite a lower `_created_time`.
