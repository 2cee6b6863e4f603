# Parallel replace loads stalled writes on slow disks

**Found by** an independent test with syncs of 10 ms.

**How it showed.** Beside 120 small replace loads, no push to their keyspace was acknowledged for 6.8 s.

**Cause.** Each new row file of an entry was committed alone, with a sync of the file and of two directories, all on one thread.

**Fix.** An entry's new files share one commit, which syncs up to 16 small files concurrently and the directories once.

**Test.** `RowFileSetTest`.

**Cost.** None. Later blocks of committed files still take one sync each, in turn.
