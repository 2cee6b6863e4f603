# A reshard filled the disk and could not be cancelled

**Found by** an independent test of disk space.

**How it showed.** A reshard of 2,007 MiB on a disk of 3,400 MiB stopped every store, again at each start.

**Cause.** It copies all archives, and was admitted and watched by table memory only. The new archives were also rewritten while checkpoints kept their first files.

**Fix.** Any replica whose [disk budget](../disk-budget.md) runs out fails the reshard, and imports pause while the log is full. Rewrites belong to checkpoints.

**Test.** `DiskCapacityTest.reshardWhoseCopyDoesNotFitIsCancelled`.

**Cost.** The reshard is cancelled midway, not refused at once, because the registry knows no disk sizes.
