# A watch that ends during an outage gets one attempt to roll back

**Found by** an independent test of watches.

**How it showed.** The registry was down past the end of a watch. The outage itself made the target lag, so the one attempt was refused, and the bad promotion stayed.

**Cause.** `endMicros` ended both the counting and the attempts.

**Fix.** A refusal after the end is not the last if the watch has seen an election, an outage or a store node's failure, or if a comparison is pending. The attempts then go on for a minute, plus the target's `max_lag` if it lags. A stored flag allows that once.

Moving the end at every verdict was rejected: with a nightly source, `--wait` would block for a day behind a refusal that no outage explains.

**Test.** `PromotionWatchTest.rollbackThatIsRefusedRightAfterAnOutageIsTriedAgain`.

**Cost.** A new stored field, false in older data.
