# A late first record hides the expired records before it (partly open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A load is as of 60 minutes ago. Records from 30 minutes ago are deleted, and the first remaining one has a timestamp of 67 minutes ago. The promotion passed with 40 of 40 keys outdated.

**Cause.** `TopicReader.createFirstCursors` takes the first record's timestamp as a bound on all earlier ones, which holds only for `LogAppendTime`.

**Fix.** Only the broker dates deleted records, in `LogRetention`. With `LogAppendTime` the bound is the first record. If the log reaches back to `retention.ms`, the bound is that limit, since retention deletes only older records. Otherwise their age is unknown, and the bound is the node's start. The refusal names `--complete-since`, which lowers this bound at any restart. It has its own checkpoint marker, so the option cannot hide records that `--start-from` or an added column passed over.

**Still open.** Records that were deleted by size or by hand are no gap if the first remaining one is dated before `retention.ms`. The broker's replies then equal those of ordinary retention. Refusing both would make every start after a load need the option, on any topic that has expired a record.

**Test.** `KafkaRecordLossEndToEndTest.recordsThatExpiredSinceALoadAreAGapDespiteALateFirstRecord` and the three tests after it, the first of which is expected to fail. `LogRetentionTest`.

**Cost.** A node that starts more than `max_lag` after an export needs the option if its topic was trimmed by size or by hand, had no record around the retention's limit, or has an unreadable configuration.
