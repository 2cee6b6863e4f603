# Python could not read a key field of two types

**Found by** an independent tester of the clients.

**How it showed.** Every read failed with "it occurs twice".

**Cause.** The gateway lists a key once per type, and Python sent a column for each.

**Fix.** Python removes repeated names.

**Test.** `test_readers.py`.

**Cost.** None.
