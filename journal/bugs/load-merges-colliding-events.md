# A load merged two events of different keys in a later grouping

**Found by** an independent test of clients and connectors. Release 0.4.0 has it too.

**Symptom.** A file had two events with one time, id and zone, for two customers. The load succeeded, and the zone counted one of them.

**Cause.** The [earlier fix](events-merge-in-second-grouping.md) compares events in the client and at the primary. But `TiedRows` had taken the two copies for versions of one row, and omitted the first before either saw it. `training-set` merged them in the same way.

**Fix.** Copies tie only if their first keys are equal. Among different first keys, all but the last row must be retractions, or the load is refused before any write. `EventIndex` applies the same rule to the events that its labels can include.

A file that retracts the old key after it adds the new one is refused too. The load could have served the new event, but a push of those rows removes it, and so would a training set.

**Test.** `EventLoadTest.refusesARowThatWouldRemoveTheEventOfAnotherKey` and `AggregateJoinTest.refusesTwoEventsThatALaterGroupingCannotTellApart`. They were written with the fix; the find's script had shown the bug.

**Cost.** A row that shares its id and time with another stores its first key in DuckDB too. Training keeps 8 more bytes for each event, and encodes its first key in later groupings.
