# skew timed out after an erasure

**Found by** the [independent fault check](../fault-check-of-0.4.0.md).

**How it showed.** Of five `skew` commands, three failed with `UNAVAILABLE` after 55 s. One examined aggregates of zones with thousands of events, after erasures of customers, and the others waited behind it.

**Cause.** An erasure removes a customer's id from a zone's events, so earlier logged aggregates can differ from the history. `SkewCheck` recomputed each of them for every nearby state, and only then declared it unchecked. That took its whole 30 s, after which real differences count as unchecked too.

**Fix.** It declares such an aggregate unchecked before the search. The search could not have reported a mismatch.

**Test.** None of its own, since only the time differs. The fault check repeats the five commands.

**Remains.** Checks run one at a time, so several that each need 30 s can still time out.
