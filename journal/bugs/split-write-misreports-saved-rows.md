# A split Python write overflowed its last request, and misreported the saved rows

**Found by** an independent test of event writes. It is a regression of the fix of [split-write-loses-moved-event](split-write-loses-moved-event.md).

**Symptom.** A frame in which 33,000 events each moved seven times got `LIMIT_EXCEEDED`. The message counted rows as saved that had not been sent.

**Cause.** An event's tied rows went to the request of the last one, whatever its size, and the count still came from the first split.

**Fix.** The rows are ordered by the first row of their event and split again at about the same row counts. The count is the least index of an unsent row.

**Test.** `test_repeated_moves_keep_the_size_of_parts_and_the_count_of_saved_rows` in `test_aggregates.py`.
