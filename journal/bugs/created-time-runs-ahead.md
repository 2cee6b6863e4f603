# Validating rows moved a client's created time into the future

**Found by** an independent tester of the clients.

**How it showed.** After validating 20,000,000 rows, a client dated its writes 15 s ahead, and they beat later writes of other clients.

**Cause.** Each encoded row reserved a microsecond, also in `validate` and in dry runs.

**Fix.** A call reserves one created time, and `RowTies` keeps the last of its tied rows. Validation reserves none.

**Test.** `CreatedTimeTest`.

**Cost.** A call of several rows hashes their keys once more. Not measured.
