# Reads fail if the registry and a few store nodes are cut off from the rest

**Open.** Found by a fault test of the lease delegates.

**Cause.** The leader marks the other nodes failed, although it cannot confirm that epoch. Clients learn it from the few, and leave the nodes that still serve.

**Attempt.** The leader failed no node while it heard fewer than two of five delegates. That passed this bug's test. But dead delegates then stayed live, so `node confirm-stopped` refused them, and successors with empty disks could not register: `LeaseDelegateTest.operatorConfirmsTheEndOfADelegateWhoseNodeRunsWithAnEmptyDisk` and the tests of confirmed stops failed. A real loss would have had no remedy, so it was reverted.

**Not tried.** Clients could keep using a reader until its failure is confirmed. They are not told the confirmed epoch.

**Test.** `LeaseDelegateTest.partitionOfTheRegistryAndOneStoreFailsNoRead`, expected to fail.
