# A list that never filled made large keys unreadable

**Found by** an independent test of the first fix of [retraction-rescans-whole-window](retraction-rescans-whole-window.md). No release had it.

**How it showed.** With `last_distinct` and `limit: 50` over 40 values, all reads of 200 keys with 9,000 events each were `UNAVAILABLE`.

**Cause.** Each of the 90 steps kept a list of its own, 0.9 MB for a key instead of 13 KB, so the summaries exceeded their hard limit.

**Fix.** Only the two newest steps have their own lists.

**Test.** `SummaryTest.listThatNeverFillsKeepsNoValuesOfOlderTiles`.

**Cost.** A retraction from an older step can rescan more than that step.
