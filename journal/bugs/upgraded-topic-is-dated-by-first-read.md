# After the upgrade, an export that a topic covers left a gap

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** 0.4.0 had read six hours of events. After the upgrade, an export of three hours ago left windows `INCOMPLETE`.

**Cause.** 0.4.0 stored no first record time, and the node resumes after the first records. So the source's first write dates the topic.

**Fix.** A node that resumes from an earlier release's checkpoint reads each partition's first committed record, and reports the timestamps of the partitions that it has read. It does so only if it has missed no record. If the broker has since deleted the first records, the first remaining one counts, so the time before it still needs `--complete-since`.

**Rejected.** Trusting such an input without limit would bring back [a wrong answer](new-topic-hides-time-after-load.md).

**Test.** `StatedIntervalTest.recordsThatAnEarlierReleaseHasReadDateTheTopic` and `skippedRecordsDoNotDateTheTopicAfterARestart`.

**Cost.** One more read of each partition's start, of up to 10 s, at the first start after the upgrade. The first version of this fix caused [a wrong answer](aborted-record-dates-topic-after-restart.md).
