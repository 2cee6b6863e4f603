# An old replace load completes the days up to a new stream

**Found by** an independent test of the gate's fixes. 0.4.0 has it too.

**Symptom.** A source began seconds ago, with a topic or with pushes under `max_lag: never`. After a replace load that ended 9 days ago, a 7-day count was `PRESENT`, and the promotion passed.
The test once saw the same with an old merge load before the first such push.

**Cause.** An input that states no start left no gap after a load. [The earlier fix](old-stated-period-joins-new-topic.md) checked for that only while it sealed a merge load.

**Fix.** The one of [new-topic-hides-time-after-load](new-topic-hides-time-after-load.md). Its gap is derived from the served baseline, so it also holds for staged versions and rollbacks. The load warns, and names the remedies.

**Test.** `EventSourceTest.oldReplaceLoadDoesNotJoinAnInputWithoutAStart`, and `EventCoverageOracleTest`.

**Cost.** See the other file.
