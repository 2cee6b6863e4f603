# A retraction rescanned a whole window

**Found by** an independent test of aggregates at their limits.

**How it showed.** Five retractions a second kept a key of 4 million events with `last_distinct` unreadable.

**Cause.** One list served all steps, and its rescan ended early only once it was full.

**Fix.** The two newest steps have lists of their own, and all older ones share a third. A rescan stays within one of those, and ends once it has as many elements as that list had. A list for every step was [too large](unfilled-list-exhausts-summaries.md).

**Test.** `SummaryTest.retractionFromAListReadsAtMostItsTile`; `OracleAgreementTest` covers the results.

**Cost.** Up to four times the heap for a list. Retracting a listed event of an older step, or of a `lifetime` window, still scans back to the list's oldest element, or through the window if its value disappears.
