# A store node that kept crashing was never replaced

**Found by** an independent tester.

**How it showed.** A node that was killed after each registration left its shards under-replicated for as long as the loop lasted. `full-disk-with-archive-loops` is the same with a full disk.

**Cause.** Each registration reset the time for which the node had been failed.

**Fix.** The leader adds up a node's failed time until it is a reader of all shards that it should vote in.

**Test.** `LastingFaultTest.nodeThatStopsAfterEachRegistrationLosesItsReplicas`.

**Cost.** None measured. A new leader knows only of the node's last failure.
