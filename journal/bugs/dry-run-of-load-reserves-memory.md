# A dry run of a load reserved memory

**Found by** an independent tester of the HTTP API.

**Symptom.** After `load/begin?dry_run=true`, another source's load was refused with `INSUFFICIENT_MEMORY`.

**Cause.** The gateway dropped the options, and the registry ignored them.

**Fix.** Both pass `dryRun` on, and a dry run only checks.

**Test.** `MemoryAdmissionTest.dryRunOfALoadReservesNothing`.

**Cost.** None.
