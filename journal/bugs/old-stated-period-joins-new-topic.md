# A load of one old day completed the days up to a new stream

**Found by** an independent test of the gate's fixes.

**Symptom.** A 7-day count was `PRESENT` for a source that had begun seconds before.

**Cause.** An input that states no start leaves no gap after a load.

**Fix.** A load that ends more than a normal pause before the history's start stays a detached period, and warns. If the load precedes the topic's first read, the bug remains as `new-topic-hides-time-after-load`.

**Test.** `EventSourceTest.oldPeriodJoinsAnInputWithoutAStartOnlyOnceTheTimeInBetweenIsLoaded`.

**Cost.** An old export beside a topic that really reaches back to it needs `--complete-since` on the ingest node.
