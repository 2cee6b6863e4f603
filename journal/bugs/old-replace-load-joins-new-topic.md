# An old replace load completes the days up to a new stream

**Found by** an independent test of the gate's fixes. 0.4.0 has it too.

**Symptom.** A source began seconds ago, with a topic or with pushes under `max_lag: never`. After a replace load that ended 9 days ago, a 7-day count was `PRESENT`, and the promotion passed.
The test once saw the same with an old merge load before the first such push.

**Cause.** `ProgressEditor.replaceSnapshot` starts the history at `--complete-since` without asking `EventCoverage.precedesHistory`. [The earlier fix](old-stated-period-joins-new-topic.md) covers only merge loads.

**Open.** The load should stay a detached period, and warn. That also changes the watermark of a staged version, rollbacks without an archive, and every replace load of an older export beside a new stream. There was no time to run the end-to-end tests of those.

**Test.** `EventSourceTest.oldReplaceLoadDoesNotJoinAnInputWithoutAStart`, expected to fail.
