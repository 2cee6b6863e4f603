# After the upgrade, an export that a topic covers leaves a gap (open)

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** 0.4.0 had read six hours of events. After the upgrade, an export of three hours ago left windows `INCOMPLETE`.

**Cause.** 0.4.0 stored no first record time, and the node resumes after the first records. So the source's first write dates the topic.

**Open.** The node would have to fetch each partition's first record at its start, which was not built. Trusting such an input without limit would bring back [a wrong answer](new-topic-hides-time-after-load.md). The printed restart with `--complete-since` ends the gap.

**Test.** `StatedIntervalTest.recordsThatAnEarlierReleaseHasReadDateTheTopic` is expected to fail.
