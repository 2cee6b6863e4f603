# A lookup in the console rolls back a healthy model

**Found by** an independent test of the console.

**How it showed.** One lookup of an absent key during a watch ended it as `ROLLED_BACK`. Such a lookup also raised the missing rate, and a wrong manifest id marked an idle deployment as failing (`console-lookup-changes-health`).

**Cause.** The `diagnostic` flag reached the store node and the feature log, but not the counters in the client.

**Fix.** `ReadCompleter` counts a diagnostic call neither in the statistics nor in a watch. The gateway does not count its failure to open the reader either.

**Test.** `PromotionWatchTest.diagnosticReadsCountNowhere`.

**Cost.** One branch for each read.
