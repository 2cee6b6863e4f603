# A gateway's lookups waited at a node that was cut off

**Found by** an independent tester of the cluster.

**How it showed.** Writes took over 3 s while the gateway's metadata node was cut from the registry.

**Cause.** Only route resolutions and queued writes looked for a node with a newer epoch.

**Fix.** `MetadataSubscription.sendWatchedRequest` does so for every control request that is unanswered for 250 ms.

**Test.** `lookupLeavesANodeThatIsCutFromTheRegistry` in the simulator.

**Cost.** Up to four more pings a second while a request waits.
