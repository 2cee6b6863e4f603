# The regression cases on release 0.4.0

Independent tests left 245 scripts, one for each bug of 0.2.0 and 0.3.0. Each starts real processes. They are kept outside the repository, and had not run as a whole since the redesigns of 0.4.0.

## Result at 5cdc94db

| Outcome | Cases |
|---|---:|
| Pass unchanged | 230 |
| Pass as a copy that follows a changed interface | 12 |
| Fail on an overloaded machine, and pass unchanged on their own cores | 2 |
| Fail as a known issue | 1 |
| Obsolete | 0 |

No case showed a wrong answer or lost data. The four cases of upgrades stop the cluster, so they still apply.

The run took 44 minutes, with seven clusters on six cores of their own and eight saturated ones, at a load average of 100 to 180. A cluster's start took most of each case's CPU time.
So only the first 64 cases ran with the default JVM options. The servers of the others used the first-tier compiler and a class-data archive, which cut a start from 74 to 42 s of CPU time.
The controls, which omit each trigger, were not run.

At bd2096a1, which lacks only two later fixes of watches, the 232 unchanged cases and the 12 copies all passed in one run with the default JVM options. `staggered-power-loss` was skipped.

## Changed interfaces

| Case | Difference of the copy | Upgrade step |
|---|---|---|
| `second-gap-dropped-as-repeat`, `idle-session-vouches-for-moved-producer` | Sessions state `complete_since`. | Listed |
| `dead-topic-hidden-by-added-column` | The source of two topics declares `tie_order: timestamp`. | Listed |
| `return-to-earlier-topic-is-no-gap` | The same, and `writer close` ends the first topic. | Listed |
| `second-restore-keeps-first-gap` | It runs the printed `declare-complete`, because no replay ends the gap of a restore. | Listed |
| `deposed-primary-acknowledges`, `known-correction-drops-new-rows`, `row-after-correction-beats-newer-snapshot` | The bad rows are dated 2, 16 and 10 s ahead instead of 4 minutes or more, because a correction now waits for that time. | Listed |
| `replace-deletions-not-in-training` | Snapshots are passed as `--snapshot`. | None: as in 0.3.0 |
| `writer-sends-restore-rows` | `RowTrailer.setTrailer` replaces `addTrailer`. | None: an internal class |
| `full-disk-with-archive-loops` | It measures `data/*.rows` instead of `archives/`. | None: internal files |
| `archive-lacks-proto-file` | It finds the checkout from the distribution's path, which the runner passes. | None: a fault of the script |

The three copies with corrections are weaker than their originals: an acknowledged correction beside a row that is still in the future, which was their trigger, can no longer occur.

Some cases pass unchanged on any refusal, so the last lines of most cases of the gate, Kafka, rows and restores were read.

- `closed-session-leaves-no-gap` was refused for a missing `complete_since`. Its copy states one, and is refused for the pause.
- `debezium-delete-is-dropped`, `delete-hides-reinserted-row` and `debezium-times-become-1970` pass because the node stops. With the printed `--envelope debezium`, each serves the right rows; the last also needs a record key.

## Overload

| Case | Among seven clusters | On its own cores, with default options |
|---|---|---|
| `mass-rollback-stalls-other-reads` | Longest gaps of 0.5 to 0.7 s; the limit of their median is 0.5 s | 0.3 to 0.5 s on six cores. Each rollback still takes the registry's loop 1 s of CPU time. |
| `coverage-sampling-times-out` | Two promotions timed out | Promoted in 6.5 s on six cores. The fixed timeout that made it depend on the load was [a bug](bugs/coverage-sampling-times-out.md), and is fixed. |

`staggered-power-loss` fails as the [known issues](../docs/known-issues.md) describe.

## Bugs without a script

| Name | Now |
|---|---|
| `backup-to-url-stays-local` | `gs://` is refused, and no directory is created. `s3://` was not repeated here. |
| `rollback-of-retrain-revokes-good-model` | The repeated promotion warns that nothing changed, and says what a rollback would do. |
| `max-lag-toggle-erases-gap` | The gap returns, and `history` shows both changes. |
| `gap-remedy-is-circular` | The refusal names `--as-of`, and that load ends it. |
| `gate-refuses-slower-stream` | 8 of 8 rollbacks pass with a delay of 8 s; 7 were dry runs. |
| `hive-partition-column-refused` | The load succeeds, and serves `ds`. |
| `unknown-function-message` | `math.cos` exists, and the error for `math.cosh` names it. |
| `gc-shows-no-size` | A view has a size, or `in its source`. |
| `docs-differ` | The help and the manual both allow 100 store nodes, and `features` is positional. |
| `write-error-lacks-key` | Judged from the code and `test_failures.py`: a plain write has no key, and its error says what a repeat does. |
| `schema-registry-redirect` | Judged from the code and `RecordParserTest`: redirects are followed. |

The run also found that [an interrupted build broke the checkout](bugs/interrupted-build-breaks-checkout.md).
