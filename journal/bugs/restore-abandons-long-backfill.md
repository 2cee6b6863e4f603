# Bug: restore-abandons-long-backfill

**Found** by reading the code. It was not run, because that takes a backfill of over 10 minutes.

**Cause.** `restore` gave up 10 minutes after its last row, however well the backfills were going, and its repetition writes every row again.

**Fix.** Only time in which a shard is unavailable counts. A failed backfill already ends the command.

**Test.** `BackfillTimeoutTest` checks the rule, not the command.

**Cost.** One more query for each poll.
