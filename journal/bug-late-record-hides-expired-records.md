# A late first record hides the expired records before it (open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A load is as of 60 minutes ago. Records from 30 minutes ago are deleted, and the first remaining one has a timestamp of 67 minutes ago. The promotion passed with 40 of 40 keys outdated.

**Cause.** `TopicReader.createFirstCursors` takes the first record's timestamp as a bound on all earlier ones, which holds only for `LogAppendTime`.

**Why it is open.** The broker keeps no timestamp of a deleted record, so a log whose deleted records precede the load gives the same replies. The only safe bound is the time of the start, which would refuse every load followed by a later start on a topic with a retention. Reading more records would narrow the case without closing it, and was not tried.

**Test.** `KafkaRecordLossEndToEndTest.recordsThatExpiredSinceALoadAreAGapDespiteALateFirstRecord`, expected to fail.
