# Completing a write's future let a checkpoint pass its rows

**Found by** an independent tester of the clients.

**How it showed.** After `completeOnTimeout` on `writeAndCountAsync`, a checkpoint succeeded while the rows were never saved.

**Cause.** The session returned the future that its checkpoints wait for. `ReplaceLoad` did the same with the one that `seal` waits for.

**Fix.** Both return a dependent future.

**Test.** `AbandonedCallTest`.

**Cost.** None.
