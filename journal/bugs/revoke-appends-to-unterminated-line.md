# `token revoke` succeeded without revoking the token

**Found by** an independent tester of the operator's tools.

**Symptom.** If `revoked-tokens.txt` lacked its final newline, after an edit or a revocation that failed on a full disk, the next revoked token stayed valid, and the one before it became valid again.

**Cause.** The id was appended to the last line, and nodes took any line as one id.

**Fix.** The append begins with a newline. Nodes take every id in the file, wherever it stands, which also repairs joined lines and accepts a byte order mark. A file in UTF-16 is refused.

**Test.** `AuthorityTest.revocationsHoldAfterAnEditOrAFailedAppend` and `revocationsInAnotherEncodingAreRefused`.

**Cost.** The file has an empty line before each id.
