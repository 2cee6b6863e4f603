# Whether tests guard the branches on cluster version 3

**Method.** Each comparison with `RELEASE_0_3` was forced to either result, one at a time, and the tests that reach it were run. Tests on real processes were not run.

**Result.** Of the 49 branches at the start, 21 had a mutant that no test of its own module noticed. Most forced the new rule, which a node of 0.2.0 cannot decode. `ClusterVersion2Test`, `LeaseMetadataTest`,
the client's `ClusterVersionTest` and three tests of store nodes now fail for them, and for four later branches. Every mutant that forces the old rule fails a test. These mutants force the new rule and survive:

| Branch | Reason |
|---|---|
| `RouteFeatures.convertRoutes` | Equivalent: `limitRoute` checks the version again. |
| `DataVersionManager.recordUnseenLoad` | Equivalent: it also requires deliveries, which exist only at version 3. |
| `ProxyFallback`, `RequestProxy`, `PeerStream`, `SlownessReporter` | No test at version 2 |

**Rules without a branch.** The changes since 0.2.0 to the state machine's existing classes were read; its new classes were not. One difference has no branch: the message with which `RosterRepair.forceRecovery`
refuses a shard whose primary is live. Its code is the same, and the state holds it only as the saved reply of an idempotency key.
