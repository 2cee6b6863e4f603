# A store node with a full disk and an archive restarted for ever

**Found by** an independent tester of disk faults.

**Cause, fix, test and cost.** Those of [crash-looping-store-is-never-replaced](crash-looping-store-is-never-replaced.md).
