# A store node of the old cluster got a lease from the restored one

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A node that was frozen during the restore resumed, held a lease, and passed for the new node of its id.

**Cause.** Only a registration carried the cluster id.

**Fix.** Each lease request now names a [timeline](stores-obey-older-registry.md), whose random id the new registry does not have, so the node is rejected.

**Test.** `TimelinesTest`.

**Cost.** None. An old node below cluster version 3 names no timeline, and is still not recognized.
