# After the upgrade, an export that a topic covers left a gap

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** 0.4.0 had read six hours of events. After the upgrade, an export of three hours ago left windows `INCOMPLETE`.

**Cause.** 0.4.0 stored no first record time, and the node resumes after the first records. So the source's first write dates the topic.

**Fix.** A node that resumes asks the broker for each partition's first timestamp, and reports those of the partitions that it has read. It does so only if it has missed no record. If the broker has since deleted the first records, the first remaining one counts, so the time before it still needs `--complete-since`.

**Rejected.** Trusting such an input without limit would bring back [a wrong answer](new-topic-hides-time-after-load.md).

**Test.** `StatedIntervalTest.recordsThatAnEarlierReleaseHasReadDateTheTopic` and `skippedRecordsDoNotDateTheTopicAfterARestart`.

**Cost.** One request to the broker when a node resumes.
