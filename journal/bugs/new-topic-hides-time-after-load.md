# A new topic completed the time since an older export

**Found by** the project itself, while it fixed [the opposite order](old-stated-period-joins-new-topic.md).

**Symptom.** An export ended a day before its topic was created. After the load and the ingest node's start, windows over that day were `PRESENT`.

**Cause.** A topic that is read from offset 0 is complete "since the beginning", which is true of its records, and was taken to be true of the source's events.

**Fix.** `StreamStart` keeps the earliest sign that any input was producing: a partition's first record timestamp, a stated start, a watermark, a push, or else the first checkpoint.
If that is over `max_idle` after the loads' end, and an input states no start, rule 2 reports a gap. A later load, `--complete-since` at a restart of the writer, or a declaration ends it. A loaded period now outlasts a gap that follows it, so loading the gap alone is enough.

Two simpler rules were rejected. Dating the topic by its first read would refuse every export that precedes the node's start. Making the first record each input's own start would give a source a gap whenever it gets a second topic.

A stalled input had the same mistake: its start still dated the history after a load that it had not reached. The oracle also found that a session which filled a hole did not join the period before it.

**Test.** `EventCoverageOracleTest`, which fails on the former code. `EventSourceTest.topicThatBeganLongAfterALoadLeavesTheTimeInBetweenIncomplete` and the five tests after it, and `StatedIntervalTest.firstRecordsOfThePartitionsDateTheTopic`.

**Cost.** One stored field, and one in checkpoints. A writer session that states `BEGINNING` and has caught up before its first checkpoint must state a time instead, if the load is older than `max_idle`.
Inputs that an earlier release started are taken to reach back to the start of the history, so the upgrade finds no such gap.
