# Python stored a float32 NaN as a value

**Found by** an independent tester of the clients.

**How it showed.** A NaN in a list of `np.float32` scalars was served as `PRESENT`. An earlier fix of 0.3.0 had caused it.

**Cause.** Arrow takes only a Python float's NaN for null.

**Fix.** `_convert_objects` replaces it first.

**Test.** `test_writes.py`.

**Cost.** None.
