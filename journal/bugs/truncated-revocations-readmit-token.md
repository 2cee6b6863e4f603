# A failed copy of the revocations made revoked tokens valid again

**Found by** an independent tester of the operator's tools.

**Symptom.** After a copy left `revoked-tokens.txt` empty or short, revoked tokens were accepted, without a log line.

**Cause.** Each reload replaced the revocations with the file's lines.

**Fix.** A running node keeps every revocation that it has read, and warns if the file lacks one. A file that ends within an id is refused, also at
the start. A node that starts with an empty copy cannot tell it from an empty list, because that is the valid initial file of 0.2.0.

**Test.** `AuthorityTest.revocationSurvivesATruncatedFile`.

**Cost.** Deleting a line, which the manual never offered, now needs a restart to take effect.
