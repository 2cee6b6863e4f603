# The cluster waits for an operator if most delegates return with empty disks

**Open.** Found by a fault test of the lease delegates.

**Cause.** A delegate counts as stopped only if its successor holds the lock of the same directory.

**Why no safe fix exists.** The registry sees the same silence and the same registrations with new disks in two histories:

1. The machines lost power, and returned with empty disks.
2. The old processes run behind a cut and serve, and a scheduler has started replacements under their ids and DNS names.

Continuing breaks the fence in the second. No timeout separates them, because delegates serve through an outage of any length.

**Test.** `LeaseDelegateTest.powerLossWithEmptyDisksOfMostDelegatesNeedsNoOperator`, expected to fail.
