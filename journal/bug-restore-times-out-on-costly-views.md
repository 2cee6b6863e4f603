# A restore failed without any fault on a source with costly expressions

**Found by** an independent tester.

**How it showed.** The restore ended with `OUTCOME_UNKNOWN`.

**Cause.** The first messages had up to 256 KiB of rows, whose expressions took longer than the write timeout. The window could not shrink them, because a fragment is never split.

**Fix.** Loads and restores cut the rows of a costly source into fragments of 4 KiB, and their window starts at its minimum. The shards of such a source share a worker, so the progress of any of them keeps the load alive.

**Test.** `WriteTest.beginsTheRestoreOfACostlySourceWithSmallMessages`.

**Cost.** A few round trips until the window has grown.
