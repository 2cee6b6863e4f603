# A rollback of data undid an initial load that had become required

**Found by** an independent tester of the core.

**How it showed.** A source with `initial_load: none` got a replace load, and then `initial_load: required`. `source rollback` restored the version without a load, and a routed view served every key as `NOT_FOUND`.

**Cause.** `none` marks a generation as complete. [The change to `required`](initial-load-required-ignored.md) took that back from the served version alone.

**Fix.** It also takes it back from each archived version without a load, and is refused while a rollback to one is running.
Refusing every target without a load was rejected: a salvage can know that a source was loaded without knowing the load.

**Test.** `DataVersionContinuityTest.initialLoadThatIsRequiredAfterwardsCannotBeRolledBack` and `initialLoadCannotBecomeRequiredWhileARollbackUndoesIt`.

**Cost.** None. Like the linked fix, it acts on changes from cluster version 3 on.
