# `deployment delete` forgot recent reads

**Found by** an independent tester of rollouts.

**Symptom.** A deployment was deleted without `--force` seconds after a read, if its route had moved or the node that served the read had been killed.

**Cause.** The time of the last read belonged to a route id, and the survey treated a missing answer as no reads.

**Fix.** Store nodes keep the time by deployment and manifest, also after a revocation. The leader waits for every live node, and refuses if one is silent, or if a process that failed within the minute cannot answer.

**Test.** `RouteIndexTest.lastReadOfADeploymentOutlivesItsRoute`, `RolloutTest.deploymentIsNotDeletedWhileTheNodeThatServedItIsSilent` and `deploymentIsNotDeletedWithinAMinuteOfAStoreNodesFailure`.

**Cost.** For 63 s after any store node's failure or restart, a deletion needs `--force`.
