# An outage of the stores uses up a watch

**Found by** an independent test of watches.

**How it showed.** All stores were down for the 8 s of a watch, which then ended as `UNREAD`. A first fix let every restart prolong some watches without bound (`store-changes-prolong-a-watch`).

**Cause.** The end was fixed at the promotion, and the counts were complete once every silent node was marked failed.

**Fix.** `WatchOutages` notes the polls in which a shard of the watched routes had no reader, or cut-off delegates may have been serving. A watch does not end during such a time, and makes up for it once. After a second one it cannot pass. A watch of 0.4.0 has no stored duration, and gets a minute.

**Test.** `PromotionWatchTest`: `watchThatAnOutageOfOnlyTheStoreNodesOutlastsRunsAgain`, `watchEndsAlthoughOneStoreNodeKeepsRestarting` and `watchWithoutADurationOrDigestRunsAgainAndEnds`.

**Cost.** A watch can take up to twice its duration, plus the outage.
