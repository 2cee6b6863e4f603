# Stated intervals instead of inferred continuity

## Problem

Release 0.3.0 inferred a source's inputs, their starts and the dates of its loads from requests that do not determine them. It estimated a start in five ways, and tracked positions for each partition.
Five open bugs lay there, three of which opened the gate wrongly, and each batch of fixes had added about as many as it closed.

## Decision

Each input has one interval that its writers state. Overlapping statements merge, and otherwise the later one is kept. Three rules judge the intervals against a horizon.
The registry stores positions and resume state without interpreting them. `declare-complete` replaces the cases in which 0.3.0 guessed in the operator's favour.

| Lines of source | 0.3.0 | Now |
|---|---:|---:|
| `catalog/continuity`, its managers, the writer fence, the shard survey and the client's session | 5,269 | about 2,100 |
| The conversion of the state of 0.3.0 | | about 500 |

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Is an input a writer name? | Yes; or a separate name | Separate. A replay under a new writer name, and the second node of an added column, deliver the same topic, so their intervals must merge. |
| Who remembers a loss? | The writer, by a later start; or the registry | The registry, for `skipped`. A program of 0.3.0 repeats `complete_since` in each checkpoint, which would erase the loss. |
| An input that has not started | Always refused; or judged by the snapshot | By the snapshot. A generation whose snapshot is within `max_lag` lacks nothing that is due. |
| Is the first write a baseline for all rules? | Yes; or only for rule 2 | Only for rule 2, and for rule 3 without inputs. Otherwise the first checkpoint of a backlog would count as current, and a write after a restore would end its loss. |
| Undeclared pushes | Always an input; never beside a session; or only if they came first | If they came first. One manual push must not make a Kafka source lag, and a new session must not hide that a pushing producer has stopped. |
| Pushes as one interval | One interval; or up to 32 periods | Periods, so that `max_lag` judges the pauses again in both directions. One interval reproduced `max-lag-toggle-erases-gap`. |
| Closing an input that has a gap | Drops it; or records a loss | A loss. Otherwise `writer close` would be a third override, without a reason. |
| Writers in the generation's row | One row; or a table | A table, because the log holds each changed row whole. The generation's row still holds every input, about 100 bytes each. |
| Gaps at the upgrade | Into the inputs' starts; or into the loss | The loss. A feeder's converted interval could have merged over a start. The cost is that no replay ends such a gap. |

## Wrong guesses

- The first merge load of a source with `initial_load: none` made `push` an input, so the Kafka stream that followed was refused after `max_lag`. The control of `known-first-stream-skips-after-load` showed it. Merge loads now stay an input only after a gap.
- Keeping only the later of two disjoint intervals lost the first writer's interval when a third one started. The registry now joins the writers' own intervals again. The oracle had demanded a pass only for a single intact writer, and now demands it for a chain.
- A push that states the `max_lag` before it let a gap become stale `max_lag` too early. Staleness is measured from the first push after the pause.

## Checks

- `ContinuityOracleTest` keeps the saved records of each minute, and no intervals. It passed 2,000 histories of 40 steps, and catches five mutations. It runs each printed declaration, and asserts that the gap ends. Its first two failures were its own: it counted skipped records as a stopped writer, and measured a pause from the staleness bound.
- The old tests of the gate were run at 0.3.0 with a dump of every status, which gave 36,084 verdicts with their states. After the conversion, 192 differed. In 182, an open session without a checkpoint is now awaited. In 9, a generation missed keys that the shards still compare. One was a bug of the conversion, a feeder's session without a checkpoint. `ContinuityStepTest` keeps 611 of the states.

## Independent review

A second reading, scripted tests and three real clusters found these faults. Each now has a test.

| Fault | Effect | Fix |
|---|---|---|
| Two Kafka topics with one name, in two clusters or after a recreation, were one input | A live node hid a dead one, and a new `--writer` hid the loss of a replaced topic. | The node stops, and asks for `--input`. |
| A merge load without `--as-of` stated the `max_lag` before its newest row, however old | One repaired row filled a known outage. | It counts only after the last push. |
| Rows that a session saved before its first checkpoint were no first write | Its successor passed without the updates in between, and so did the source after `writer close`. | The registry keeps that session's start, which dates the first write whenever the shards report rows. Looking for rows only at the next open or close missed those of its last seconds. Reports name no session, so a successor's rows count too, and it must state a start no later than the abandoned session's. |
| An `apply` that removed `push` from `inputs` dropped its gap | A third override, without a reason | It leaves a loss, as `writer close` does. |
| The gap of a closed `push` ended `max_lag` before the pushes resumed | It became stale that much too early. | It ends at the first push. The refusal also prints that time. |
| `writer close X` matched inputs and writers at once | The printed command also removed the live input of a writer named X. A repeated close of a declared input reported success. | An input's name comes first. |
| The printed declaration did not cover a missed row that is dated ahead | The remedy did nothing. | It names that row's time. |
| Python lacked `accept_shared_gap`, the reason and the wait's timeout | A short `timeout` ended before the wait. | Added. |

The changed checks below, and those of [the comparison](memoryless-comparison.md), were judged as follows.

| Change | Verdict |
|---|---|
| A snapshot within `max_lag` before pushes resume | Kept. Updates between the two are lost only if the producer drops them, which any pause within `max_lag` hides as well, and 0.3.0 passed the same rows if the load came first. Refusing it would refuse every producer that starts after its load. The assumption is now in the guarantees. |
| A session that resumes only some partitions | Kept. Its watermark speaks for the whole input, so it is false if nobody reads the rest. Requiring every saved partition would refuse each task that rescaling has changed. |
| A new writer's stated start | Safe only if both writers mean the same input. Kafka nodes did not always, which is the first fault above. |
| P6 exempts rows up to a declared time | Correct: it is rule 4's own exemption, for successful declarations of that generation only. The checker does not model that a replace load clears it; `DeclareCompleteTest` does. |
| P6 counts a refused write as sent | Correct. Only a sent time rises, and the client's manual allows such a write to be saved. |
| P6 exempts `--accept-shared-gap` | Correct: only that command, for each deployment only the sources of its own active route, and stopped generations are still reported. |
| No refusal is expected after the target's own later delete | Correct: the delete is the key's latest change, so `NOT_FOUND` is current. |
| `droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey` writes another row | Acceptable. The product became stricter, because the target must reach the snapshot's time, and the test still checks its subject. |
| Old keys that only an initial merge load has refuse a rollback | Kept. Such a row cannot be told from a backdated push, whose created time the producer may set, so an exemption would reopen [that bug](bugs/backdated-new-key-counts-as-history.md). `status` shows it beforehand, and the printed declaration or a first load with `--mode replace` avoids it. |
| `second-restore-keeps-first-gap` fails | The script is obsolete: no replay ends the gap of a restore now. After two restores, the printed declaration does. |

## Changed checks

These scenarios refused in 0.3.0 and now pass:

- A snapshot within `max_lag` before pushes resume ends their gap. 0.3.0 passed this only if the load came first. The test's snapshot moved from 1 to 11 minutes before the push.
- A session that resumes some of its partitions speaks for all of its input. Partitions no longer lag singly.
- A new writer of an input that states an early enough start is believed. Its positions are not compared with those of earlier writers.

These passed and are now refused, so their tests were inverted or deleted: a load whose delay exceeds `max_lag`, a first load of old rows without `--as-of`, a start at position 0 or after rescaling without a statement,
a stream that continues pushes or a closed session without a statement, a pause of a session without positions under a longer `max_lag` or after a snapshot, and the replay after a restore.
The tests of positions, evictions, cluster version 2 and the stored comparison went with their mechanisms. The simulator's stream job states its start, and its operator sometimes declares a source complete.

Of the 34 regression scripts of the gate, 31 pass unchanged. The other three stop in their set-up, and were run as copies:

| Script | Difference |
|---|---|
| `second-gap-dropped-as-repeat`, `idle-session-vouches-for-moved-producer` | Checkpoints state `complete_since`, because the second writer of a source without a load must. |
| `dead-topic-hidden-by-added-column` | The source declares `tie_order: timestamp`, because it has two topics. |

`closed-session-leaves-no-gap` and `gap-erased-by-other-writer` also pass with `complete_since`, without which their second session alone would be refused.
