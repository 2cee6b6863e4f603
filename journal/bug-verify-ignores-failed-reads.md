# Bug: verify-ignores-failed-reads

**Found by** a review of the tests behind `docs/guarantees.md`.

**How it showed.** `genlock verify` was the named test for "reads continue", but only counted failed reads.

**Fix.** A failed read of a served route fails the run if its fault or change ran alone, unless that fault stops all nodes or is an arbitrary partition. Such a round now ends only when the replicas have moved back,
so that the next fault really is alone. Overlapping faults have no such promise.

**Test.** `VerificationTest`, written with the fix. `VerifyEndToEndTest` shares its CPUs with other tests, so as before it tolerates failed reads, and nothing else. No run on idle CPUs has been made with this rule.

**Cost.** 8 s for each such round. A run on busy CPUs can fail: on 3 shared CPUs with a load average over 100, reads of served routes failed in many rounds.
In the first such run, before any fix, none failed for a killed, paused, isolated or wiped store, a killed zone, or a killed, paused or isolated registry leader. About 650 failed when a zone was isolated right after another had returned.
