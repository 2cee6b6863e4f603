# A split Python write omitted superseded rows

**Found by** an independent tester of the clients.

**How it showed.** A frame with tied rows reported 0 if it was split.

**Cause.** Python removed the rows that tie with a later part, and did not count them.

**Fix.** It counts them.

**Test.** `test_writes.py`.

**Cost.** None.
