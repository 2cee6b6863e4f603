# Bug: verify-ignores-failed-reads

**Found by** a review of the tests behind `docs/guarantees.md`.

**How it showed.** `genlock verify` was the named test for "reads continue", but only counted failed reads.

**Fix.** A failed read of a served route fails the run if its fault or change ran alone, unless that fault stops all nodes or is an arbitrary partition. Such a round now ends only when the replicas have moved back,
so that the next fault really is alone. Overlapping faults have no such promise.

**Test.** `VerificationTest`, written with the fix. `VerifyEndToEndTest` shares its CPUs with other tests, so as before it tolerates failed reads, and nothing else.

**Cost.** 8 s for each such round. A run on busy CPUs can fail: on 3 shared CPUs with a load average over 100, reads of served routes failed in many rounds.
In the first such run, before any fix, none failed for a killed, paused, isolated or wiped store, a killed zone, or a killed, paused or isolated registry leader. About 650 failed when a zone was isolated right after another had returned.

## Runs on four cores

None showed a wrong answer or a lost write, and no full run has passed.

| Run | Result |
|---|---|
| All faults, beside builds and tests | It ended early, after 32 faults, with failed reads in many rounds. |
| All 34 faults and 5 changes, 2,186,638 calls | Failed. The run alone kept the cores over 95% busy. Its first 24 rounds passed. A build then shared the cores for two rounds, in which 2,929 reads of served routes failed. Without it, 4 failed in `kill_leader_in_promotion`, 5 in `remove_stores`, 1 in `reshard` and 388 in `automatic_reshard`. That one also missed its 120 s: it returned to copying three times, and ended after about 130 s. |
| The three faults that failed there and the 5 changes, on a new cluster, 372,327 calls | Passed |

The slowest writes grew during both long runs, and nodes were excluded for a slow processor. Whether the cluster's work grows with its history was not established.
