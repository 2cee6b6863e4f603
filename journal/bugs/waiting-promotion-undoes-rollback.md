# A waiting promotion undoes an acknowledged rollback

**Found by** an independent test of cells.

**How it showed.** A promotion waited for its cells, the operator interrupted it and rolled back, and 4 s later the promotion took effect.

**Cause.** The route histories were recorded only after the wait for the cells, and only a rollback's commit compared them. Each attempt of the client started a wait of its own.

**Fix.** Both waits are one task for each key, with one deadline. `RolloutPrecondition` holds the routes at the arrival, and is checked in every round and in the commit. It also covers a revocation of the promoted manifest, and passes to the next attempt after a retryable failure.

**Test.** `WaitingPromotionTest`.

**Cost.** Of two overlapping promotions of the same view or of two manifests in one deployment, the later one is now refused with `CONFLICT` even if it did not wait.
