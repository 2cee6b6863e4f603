# A restore failed without any fault on a source with costly expressions

**Found by** an independent tester.

**How it showed.** The tester's script is lost. A new one, with 40,000 rows on a saturated machine, did not end within 600 s either with or without the fix, so the fix is not confirmed on real processes.

**Cause.** By the code, the first messages had up to 256 KiB of rows, whose expressions could take longer than the write timeout. The window could not shrink them, because a fragment is never split.

**Fix.** Loads and restores cut the rows of a costly source into fragments of 4 KiB, and their window starts at its minimum. The shards of such a source share a worker, so the progress of any of them keeps the load alive.

**Test.** `WriteTest.beginsTheRestoreOfACostlySourceWithSmallMessages`.

**Cost.** A few round trips until the window has grown.
