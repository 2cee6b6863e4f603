# One misdated event completed windows

**Found by** an independent test of aggregates.

**Symptom.** An export of two days with one event of 2009 served and trained a 30-day count as `PRESENT`.

**Cause.** The default start of a snapshot and of a training history was its oldest event.

**Fix.** It is the first event after the last pause of over `max_idle`; in training, the last before each label. Both commands warn. `EventRuns` finds the pauses in unordered rows by buckets of that length, at least a minute.

**Test.** `EventLoadTest.snapshotStartsAfterItsLastPauseByDefault` and `AggregateJoinTest.misdatedEventCompletesNoWindow`.

**Cost.** One hash lookup per event, not timed. Files with a real pause need `--complete-since`.
