# One push made a source that is only loaded current

**Found by** the project itself, while it fixed [push-joins-separate-loads](push-joins-separate-loads.md).

**Symptom.** A day after the last load, one push moved the watermark to the present, so aggregates without that day's events were not `STALE`.

**Cause.** Any push within `max_lag` of a load counted as a producer that had resumed and sent its backlog.

**Fix.** After a load, undeclared pushes stay in a `PushRun` and count for nothing, until they have gone on for `max_idle` without a longer pause. They count at once if they bring an event after the load's end, and either begin within `max_idle` of it, or so late that they leave a gap.

Never counting late pushes would have left every producer that starts after its export `STALE` for good. Judging the stored periods did not work, because they join all repairs within `max_lag` of each other.

One new event that is pushed within `max_idle` of a load is what a stream at its slowest normal rate looks like, so it still counts. `inputs: []` rules that out.

**Test.** `EventCoverageOracleTest`, and `EventSourceTest.repairsOfSuccessiveDaysAreNoStream` with the three tests after it.

**Cost.** One stored field. A producer that starts between `max_idle` and `max_lag` after a load leaves the watermark at that load for `max_idle`, unless the source declares `inputs: [push]`.
