# A read of a revoked manifest timed out instead of being refused

**Found by** the simulator, in seed 8 of `SimulationTest`, after other changes had altered its schedule.

**How it showed.** A read failed with `UNAVAILABLE` after its timeout of 1 s during a lasting cut. The cut played no part: the manifest had been revoked 3 s earlier.

**Cause.** Nodes answer a revoked route until their last lease on it ends, and the client reads it to learn that the revocation still holds.
The voter of a delayed shard withheld its reply for 540 ms, with 371 ms of that lease left. The client discarded the late reply and sent the same read to another voter, which withheld it too.

**Fix.** A reply that arrives after its lease restarts the call if the route is revoked, and every restart drops the served state of a revoked route, as only `ROUTE_UNKNOWN` did before. The registry then confirms the refusal.

**Test.** `RevocationTest.replyAfterTheLastLeaseLeadsToTheRefusal`. It was not shown on real processes.

**Cost.** None. The client of 0.4.0 keeps the defect: such a read fails with `UNAVAILABLE` instead of `MANIFEST_NOT_ADMITTED`.
