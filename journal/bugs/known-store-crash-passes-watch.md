# The crash of one store node lets a watch pass

**Found by** an independent test of watches.

**How it showed.** Counts that had reached a store node, but not yet the leader, were lost with that node. Watches with 80% missing values passed.

**Cause.** A client sent each count once.

**Fix.** A client repeats its last 6 s of reports at each new subscription. Reports are numbered, a node's sums name the last number of each client, and the leader adds only the repeats that it lacks. A watch ends no earlier than 2 s after a store node's failure.

Repeating without numbers would count a burst twice, which can move a fraction across the limit either way. Totals for each client would make every poll grow with the number of clients.

**Test.** `PromotionWatchTest.countsThatOnlyACrashedStoreHadAreReportedAgain` and `eachReadCountsOnceAlthoughTheClientsStoreNodeFails`.

**Cost.** Two new fields of a report. A Java client of 0.4.0 repeats nothing, so its last 2 s can still be lost.
