# Rows with their own created time are misordered after a forgotten delete (open)

**Found by** `PartitionOrderTest`. It was not run against a broker.

**Symptom.** A record without a value is followed by two rows of its key and millisecond, with one event time and their own `_created_time`. The second loses if its created time precedes that of the first one's record,
and the node forgets the delete between them: by about 80,000 other records, or by a restart that does not read it again.

**Cause.** The store does not say that a row's created time was raised, nor that a tombstone came from a record without a value. For the second reason, by the code, a forgotten delete is ordered by created times if the topic has
a later `_delete` row, and a pushed delete can be taken for a forgotten one, so that a later record of the same event time wins despite a lower `_created_time`.

**Fix.** Reading the stored row, which [closed the case of one row](bug-restart-separates-delete-from-row.md), cannot close this one: a raised row equals a row that stated that time, and must win in that history.
It needs a flag in the row format, which was not attempted.

**Test.** `PartitionOrderTest.secondRowAfterAForgottenDeleteSupersedesTheFirst`, expected to fail.
