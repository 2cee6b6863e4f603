# A `group_by` in another order than its grouping swapped explicit key fields

**Found by** an independent test of aggregates.

**Symptom.** A request view and an alias read another pair's count as `PRESENT`.

**Cause.** `group_by` was matched as a set, and explicit key fields are bound by the grouping's order.

**Fix.** Another order is refused. Permuting the fields instead would have changed the values of existing request views.

**Test.** `EventSourceTest.refusesAGroupByInAnotherOrderThanItsGrouping`.

**Cost.** A file with such a `group_by` must be corrected, which creates no view generation.
