# One inconclusive watch breaks `status` for clients of 0.4.0

**Found by** an independent test of older clients.

**How it showed.** 0.4.0's `genlock status` failed with `Cannot deserialize value of type PromotionWatch$State`.

**Cause.** Older clients ignore unknown fields, but not an unknown value of an enum.

**Fix.** Replies show that state as `UNREAD` with `inconclusive: true`. The command line, Python and the gauge turn it into `INCONCLUSIVE`.

**Test.** `PromotionWatchTest.watchThatTwoOutagesOutlastIsInconclusiveAlsoForOlderClients`.

**Cost.** An older client takes such a watch for `UNREAD`; its finding says why.
