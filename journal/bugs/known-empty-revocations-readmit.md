# A node that restarted with an emptied `revoked-tokens.txt` accepted a revoked token

**Found by** an independent test of credentials.

**Symptom.** After a failed copy and a restart, the revoked token wrote rows.

**Cause.** An empty file, or one that was cut at a line's end, was a valid list.

**Fix.** The first line states the count of ids. A line in `token-keys.pem` makes it mandatory, so that the empty files of earlier releases stay valid until `token revoke` or `credentials renew`. `token revoke` refuses a truncated list too, and rewrites the file under a lock. Keeping the list in the registry was rejected, because nodes verify tokens before they reach it.

**Test.** `AuthorityTest.nodeDoesNotStartWithAnyTruncatedCopyOfTheRevocations`, `credentialsOfRelease4MayHaveAnEmptyListUntilTheirFirstRevocation`.

**Cost.** Credentials of earlier releases are protected against an empty file only once their new `token-keys.pem` is on the node. An intact older copy is not detected.
