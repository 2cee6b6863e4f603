# An earlier job's _SUCCESS covered a job that had just begun

**Found by** an independent tester of file input.

**How it showed.** By reading the code: a `_temporary` with only directories was accepted beside an older `_SUCCESS`.

**Cause.** Only regular files were compared with the mark.

**Fix.** An empty directory that is newer than the mark counts too. Counting every directory refused the leftovers of a finished job, which `FileLoaderTest` showed.

**Test.** `InputAccountingTest.successOfAnEarlierJobDoesNotCoverALaterOne`.

**Cost.** A leftover `_temporary` that is newer than `_SUCCESS` must be deleted, as the error says.
