# One comparison of keys that the registry does not store

This replaces [the complete comparison](complete-comparison.md).

## Problem

The registry kept a record of missed rows for each pair of generations, with rules for starting, ending, setting aside and restoring it. The primaries guessed with a Bloom filter which old keys had come from a load.

- The guess opened the gate for [a backdated key](bugs/backdated-new-key-counts-as-history.md), and closed it for [a first snapshot](bugs/first-snapshot-history-counts-as-missed.md).
- Every pair of a source's generations was compared in every status request. With 400 generations, unrelated writes had a p99 of 408 to 576 ms.
- A row counted as missed after 5 s. Two generations that got identical rows 8 s apart refused 8 of 8 rollbacks, while a row that was up to 5 s newer never counted.

## Decision

`MissedKeyRule` is a function of a key's two stored rows and of one `GenerationComparison` record, which the registry derives from the catalog for each request. A primary caches its progress under that record.
The state machine derives the record again when it commits, and refuses if it differs. That one equality test covers every race with a load, an apply or a declaration.

Only the sources of active routes and of next rollbacks are compared in advance. Any other target is compared when a command asks, which costs that command a scan.

## The wait

A command passes once the target has what the others had when it began.

| Option | Verdict |
|---|---|
| Wait for the target's newest event time to reach the other's | One later row of another key hides a missed one. It is used only between different entities. |
| Scan once per command, and wait for the differences | Every rollback of a large source waits for a scan. |
| Queue each missed row with the node's cluster time | The node's estimate can be ahead of the registry's clock, and then a row from before the command counts as later. |
| Queue each missed row with the time stamp of the last request that arrived before it | Chosen. Only the registry's clock is involved. If a new leader's is behind, the node drops its queues. |

The queue is bounded by suspending the comparison that is furthest behind: it keeps its first row, and scans again when that has arrived. An abandoned generation therefore costs one row.
A stream that is behind by more than the limit (32 MiB, about 280,000 rows with 8-byte keys on a node) never passes.

A waiting command is refused once one of its deployments is promoted or rolled back. An operator who tires of waiting and adds `--accept-shared-gap` would otherwise go back two steps.

A client repeats a request after 5 and 15 s. Its attempts share one wait by their idempotency key; otherwise each would move the start. A new registry leader does start again.

## Judgement calls

- **Status.** A status cannot wait. The first version called a row missed after the 20 s of the default timeout, so it promised a rollback during the first 20 s after a producer had moved. Now a row is overdue after twice the longest delay with which the target has received one, at most 20 s. A slower stream is reported as missing rows until its first rows arrive.
- **No tolerance in event time.** A row that is 2 ms newer is a different value. Two jobs that stamp their own clocks on the same record now differ, and need a declaration.
- **A later delete ends a miss.** The old rule ignored the target's own deletes, which needed its record of the missed rows.
- **Stale rows.** A key whose rows are both older than the longest `max_staleness` of the target's views is not missed. A retirement ignores that bound, because a view may be added later.
- **A load that is dated earlier than the one before it** counts as of the target's snapshot. Without `--as-of`, an export that drops its newest key moves back in time, and [its deletes would be hidden](bugs/replace-deletes-without-as-of-not-compared.md).
- **A merge load has no exemption.** Its rows cannot be told from later pushes. Old keys that only the newer generation's initial merge load has now refuse a rollback, until one declaration.
- **A retirement that passes still records a loss**, up to the target's snapshot or declaration. That changes nothing until a rollback of data takes the snapshot back.
- **A declaration covers pushes beside other entities for 5 minutes.** Such generations have no key in common, and pushes prove nothing, so only a declaration can pass them. If it covered only its own time, the other generation's next row would refuse again, and the printed remedy would not work. If it lasted for `max_lag`, it would last for ever under `never`, which is the case that this rule exists for. The limit only has to outlast the time between two commands.

## Measurements

Real processes on one machine that other work kept at a load of 55 to 95, so the times are noisy.

| Case | 0.3.0 | Now |
|---|---|---|
| 400 generations of one source, idle: share of the protocol loop; p99 of unrelated writes | Not repeated; 408 and 576 ms were reported | 3%; 47 ms. With no generation: 6%; 180 ms. One run. |
| Rollback onto a stream that is 8 s slower | Not repeated; refused 8 of 8 times | Passed 8 of 8 dry runs, in 8.2 to 8.4 s |
| Rollback of 1,200 deployments over 600 sources with one generation: median of five, in three alternating runs | 0.20, 0.13, 0.15 s | 0.21, 0.17, 0.16 s |
| The same with two generations of 200 rows | 0.17, 0.12, 0.25 s | 0.33, 0.17, 0.15 s. The slowest took 0.97 s, against 0.38 s. |

A first scan of two generations with 3 million keys on three stores took 3.3 s, twice. Meanwhile the p99 of unrelated writes rose from 18 ms to 41 and 64 ms, and that of reads from 6 ms to 10 and 14 ms, in samples of about 100 calls. The rollback that followed took 0.04 s.

A generation that feeds an older one is now compared with it all the time, at up to four lookups per written row. That was not timed.

## Changed checks

- `RollbackRefusalEndToEndTest` no longer expects a refusal after the target's own later delete of the missed key.
- `GenerationComparisonTest.droppedTombstoneThatBothGenerationsReceivedDeletesNoOtherKey` writes one more row, because a first snapshot is exempt only once the target's inputs have reached it.
- The scenario's operator gives its rollouts a timeout of up to 2 s, accepts shared gaps in a quarter of its rollbacks, and races some with a delayed row. Its views never share a source that falls behind, so an accepted gap occurs only in scripted tests.
- The reproduction of `idle-session-vouches-for-moved-producer` needs `complete_since` in its checkpoint, or rule 2 refuses its set-up. That copy found a wrong answer in the first version: pushes beside a session are no input, so they were not counted between different entities.

