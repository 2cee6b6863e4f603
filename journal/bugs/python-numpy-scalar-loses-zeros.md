# Python cut trailing zeros from NumPy scalars

**Found by** an independent tester of the clients.

**How it showed.** By reading the code. NumPy confirmed it: `np.bytes_(b"a\0")` in a list was converted to `b"a"`, and `np.str_` likewise.

**Cause.** `item()` drops trailing zeros.

**Fix.** Both are converted as the `bytes` or `str` that they are.

**Test.** `test_writes.py`.

**Cost.** None.
