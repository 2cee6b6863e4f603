# The repeat of a failed correction undid later writes

**Found by** an independent tester of the fix for repeated writes.

**How it showed.** A correction failed during an outage, the producer wrote newer rows, and the repeat under the same key replaced two thirds of them.

**Cause.** The store recognized a repeat only by the trailer of its first attempt, which had not arrived.

**Fix.** A repeat states the time of its first attempt. The store keeps a row that was created after that time and has a later event time, and counts the correction's row as superseded.

**Test.** `RepeatedWriteTest`.

**Cost.** A new field of the write frame at cluster version 3. A later row whose `_created_time` precedes the first attempt is still replaced.

[One mechanism](../repeated-corrections.md) later replaced this fix at cluster version 3.
