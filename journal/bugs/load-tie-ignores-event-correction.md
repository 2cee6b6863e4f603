# A load kept a retracted or corrected event whose versions differed in another grouping's key

**Found by** an independent test of loads and aggregates.

**Symptom.** An export without created times beat its repairs in the customer's grouping if the repair had another zone. The training set had the repairs.

**Cause.** `TiedRows` compared rows by the keys of all groupings, so it sent both versions, and the load's time beat the repair's created time.

**Fix.** Ties are found for each grouping by that grouping's key, and the client omits the losing copies. Lowering the loser's created time instead would have let a retraction lose to an earlier load in the grouping that the event has left.

**Test.** `EventLoadTest.eachGroupingGetsOnlyItsLastVersionOfAnEvent`.

**Cost.** Rows that share an event id and time take one temporary DuckDB row for each grouping.
