# The unsent parts of a repeated Python write undid later writes

**Found by** an independent tester of the fix for repeated writes.

**How it showed.** By reading the code: a part that the failed attempt had not sent got its created time at the repeat.

**Cause.** Each part has its own key, which was recorded only when the part was sent.

**Fix.** Python records the keys of all parts before it writes any, with dry runs that set `record_key`. For corrections that [was undone](split-correction-loses-to-replay.md).

**Test.** `test_writes.py`. It was not run before the fix.

**Cost.** A split write with a key sends its rows three times instead of twice.
