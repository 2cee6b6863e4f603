# Checks that release 0.4.1 changed

## The gate

| Check | Change | Why it is right |
|---|---|---|
| `GenerationComparisonTest.droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey` | The old generation no longer has five keys of its own. | The test demanded [a bug](bugs/first-replace-load-forgets-missed-delete.md). After a load that follows other writes, such keys cannot be told from missed deletes, so they now refuse the rollback. `firstSnapshotMayLackKeysOnlyIfItIsTheFirstWrite` checks both verdicts. |
| `ContinuityHistory` | If a snapshot precedes the push that ended a gap, it demands a refusal instead of a pass. | That pass was [a bug](bugs/known-snapshot-hides-push-gap.md). Every state that had a required verdict still has one. |
| `EventChecker` | A window under a snapshot that follows a lengthened retention must be `PRESENT` instead of `INCOMPLETE`. | That refusal was [a bug](bugs/longer-retention-ignores-replace-load.md). The window's events are now checked too. |
| `ContinuityStepTest` | A converted source without `writtenCovered` may get `SNAPSHOT_OUTDATED`. Four recorded states do. | Their as-of times are older than `max_lag`. They passed only through [the invented push](bugs/upgrade-invents-push-input.md). No refused state may pass. |
| `KeyGateTest.pushesBesideOtherEntitiesNeedADeclarationThatReachesThem` | `--until now` no longer covers later pushes. | [Stricter](bugs/known-declaration-covers-five-minutes.md). |
| `EventLoadTest.statesFromWhenItIsComplete` | The default start of a snapshot has a test of its own. | Its file had a pause of four days, across which [nothing is complete](bugs/stray-event-completes-windows.md). |
