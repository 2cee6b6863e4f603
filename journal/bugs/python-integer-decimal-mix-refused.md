# Python refused integers among decimals

**Found by** an independent tester of the clients.

**How it showed.** A column of 123456 and `Decimal("1.5")` was refused.

**Cause.** Arrow infers the precision from the decimals alone.

**Fix.** The integers are converted to decimals first.

**Test.** `test_writes.py`.

**Cost.** None.
