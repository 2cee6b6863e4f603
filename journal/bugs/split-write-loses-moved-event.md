# A large Python write lost an event that it moved to another key

**Found by** a review of the identities that a dry run returns.

**Symptom.** One `write_rows` call retracted an event and wrote it under another key, with the same `_created_time`. If the two rows fell into different requests, a grouping whose key had not changed lost the event.

**Cause.** The rows have different identities, so both were sent. Their copies tie in that grouping. One request keeps the last of them, but between two the retraction wins.

**Fix.** A dry run also returns `event_identities`, and the client sends rows that share one in the same request.

**Test.** `test_tied_move_across_requests_counts_once` in `test_aggregates.py`.

**Cost.** A new field of the reply. Python clients of 0.4.0 keep the bug.
