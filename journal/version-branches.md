# Do the recorded logs guard every version branch?

## Problem

`LogReplayTest` passed when [the branch for redundant writers was lost](bugs/upgrade-executes-refused-promotion.md), because no recorded log reached it.

## Method

In a copy of the tree, each of the 84 tests of a release, a rules version or the cluster version in the state machine and the image was forced to its newer value in turn. That is the same as changing the rule without a branch.
Every test class of the registry that reached the older value was then run, `LogReplayTest` first. The branches in `coordinator` and `node`, which only a leader decides, were left out.

## Results

The guard works where a log reaches the rule. For example, without the branch in `DataSwitcher` 21 tests of `LogReplayTest` failed, and without that in `Rewinder` 8.
But 27 mutations passed every test, and only a unit test caught that of `LateWriters`.

| Mutations that passed | Now |
|---|---|
| Rules of 0.1.0: a recovery during a reshard, a new keyspace's shard count, two in the memory estimate, a repeated gap, and the views' sources at the upgrade | Caught by `0.1.0-rules.cbor.gz`, like the stalled feeder |
| Rules of 0.2.0: another generation's load, a later `initial_load`, an empty generation, a removed retention, a forgotten promotion, a fed generation's rollback, a removed node, and four steps of a restore | Caught by `0.2.0-rules.cbor.gz` |
| The other spellings of an erased key, in `ErasedKeys` and `ErasureManager`. The leader decides both before it logs. | Caught by `ErasureTest.clusterVersion2HasNoRecordsForOtherSpellings` |
| `RouteFeatures.convertRoutes`, `ComparisonManager.listUndecidedTargets`, the gap epoch and the direct write of a restore, `writtenCovered`, `lastShardId`, and the early return in `ImageEditor.markViewsOfRedefinedSources` | By the code, no outcome differs: a second check covers each, or the older state cannot reach it |
| `ComparisonManager.listComparisons` | Not caught by the registry's tests. It shapes a request to store nodes, and nothing in the log. |

The two new files were recorded with the released code, from the workloads in `tools/replay`.

Forcing each test to its older value instead, which loses a fix and not an old outcome, passed the registry's tests in 14 places. Those were not examined, and the simulator and the tests on real processes were not run for them.
