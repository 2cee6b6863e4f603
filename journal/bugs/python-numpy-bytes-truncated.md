# NumPy bytes were cut at their first zero

**Found by** an independent tester of the clients.

**Symptom.** 60 of 1,000 digests in an `S16` array were stored shorter. `datetime64[10s]` was read as seconds.

**Cause.** Arrow treats the items of `S` and `U` arrays as zero-terminated, and ignores the multiplier of a time unit.

**Fix.** Such arrays are converted by NumPy itself. A list of `float32` scalars also keeps its type, so that it is checked like an array. NumPy drops trailing zeros when it reads an `S` item; those values are what the array holds.

**Test.** `python/tests/test_inputs.py`.

**Cost.** These arrays are converted through Python objects.
