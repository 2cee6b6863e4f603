# A load of one old day completed the days up to a new stream

**Found by** an independent test of the gate's fixes.

**Symptom.** A 7-day count was `PRESENT` for a source that had begun seconds before.

**Cause.** An input that states no start leaves no gap after a load.

**Fix.** At first, such a load stayed a detached period. [A gap before the stream's first record](new-topic-hides-time-after-load.md) has replaced that.

**Test.** `EventSourceTest.oldPeriodJoinsAnInputWithoutAStartOnlyOnceTheTimeInBetweenIsLoaded`.

**Cost.** None beyond that of the gap.
