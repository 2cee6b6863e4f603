# The documented certificate renewal dropped the gateways' host names

**Found by** an independent test of the manual's procedures.

**Symptom.** After `credentials renew` and a rolling restart, every client failed with a hostname mismatch.

**Cause.** The command used only the given `--host` options, and the shortened manual no longer mentioned them.

**Fix.** Without `--host` the certificate keeps its hosts. The command prints them, and the manual says how to change them.

**Test.** `AuthorityTest.renewalKeepsTheHostsUnlessItNamesOthers`.

**Cost.** None.
