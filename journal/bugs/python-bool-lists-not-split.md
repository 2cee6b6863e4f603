# Python did not split a frame of bool lists

**Found by** an independent tester of the clients.

**How it showed.** 20,000 lists of 1,024 bools failed with `INTERNAL` and status 413.

**Cause.** Arrow counts a bit for a bool, and a request has a byte.

**Fix.** The split counts a byte. A 413 is `LIMIT_EXCEEDED`.

**Test.** `test_writes.py`.

**Cost.** None.
