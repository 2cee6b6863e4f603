# A retraction rescanned a whole window

**Found by** an independent test of aggregates at their limits.

**How it showed.** Five retractions a second kept a key of 4 million events with `last_distinct` unreadable.

**Cause.** One list served all steps, and its rescan ended early only once it was full.

**Fix.** The steps that the list reaches have lists of their own. A rescan stays in its step, and ends once it has as many elements as that step had. Older steps are scanned only when the list needs them.

**Test.** `SummaryTest.retractionFromAListReadsAtMostItsTile`; `OracleAgreementTest` covers the results.

**Cost.** Up to twice the heap for a full list, and one list for each step if `last_distinct` has fewer values than its limit. A `lifetime` window is one step, so a value that leaves it still costs a full scan.
