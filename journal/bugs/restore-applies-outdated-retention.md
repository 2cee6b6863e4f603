# A restore dropped rows by an outdated retention

**Found by** an independent tester of backups and restores.

**How it showed.** A retention of 40 s was lengthened to 30 days after a backup. A later restore exited 0 with "100 rows", but all were `NOT_FOUND`, and their replay was ignored.

**Cause.** Restored rows were filtered by the backup's retention at the time of the restore, and the catalog accepts no apply until the restore has finished.

**Fix.** The backup cannot know the later retention, so `restore` refuses if a saved row, or a write that is yet to be replayed, has expired since the backup. `--retention SOURCE=DURATION` states the last one. A longer one takes effect as of the backup's end, because tombstones were removed until then. The check is repeated before the restore finishes. A salvage has the last retention, and is not checked.

**Test.** `RestoreOptionsEndToEndTest.retentionThatExpiredRowsMustBeStated`.

**Cost.** Most restores of a source with a retention need the option. `backup.json` gains `end_time` and `salvaged`. Without the option, rows still expire between the restore and the next apply.

**Rejected.** Suspending the retention until the next apply: a cluster in which nobody applies would keep rows for ever.
