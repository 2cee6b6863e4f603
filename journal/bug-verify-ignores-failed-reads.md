# Bug: verify-ignores-failed-reads

**Found by** a review of the tests behind `docs/guarantees.md`.

**How it showed.** `genlock verify` was the named test for "reads continue", but only counted failed reads.

**Fix.** A failed read of a served route fails the run if its fault or change ran alone, unless that fault stops all nodes or is an arbitrary partition. Such a round now ends only when the replicas have moved back,
so that the next fault really is alone. Overlapping faults have no such promise.

**Test.** `VerificationTest`, written with the fix. `VerifyEndToEndTest` now requires it on real processes.

**Cost.** 8 s for each such round. A run on busy CPUs can fail: with the old code on 3 shared CPUs and a load average over 100, reads failed in most rounds.
