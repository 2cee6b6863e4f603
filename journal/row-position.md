# One position for every row, and corrections as idempotent writes

This replaces [correction-replays](correction-replays.md) and [repeated-corrections](repeated-corrections.md).

## The problem

A correction meant "replace whatever is stored", which is not idempotent. Making its repeats safe took open corrections in the image, arrival epochs on
every row written meanwhile, two revoked times per key, a trailer merge and the key prefix `repeat-of:`. The journal has about 30 bugs of that design, and three were open.
A Kafka record's created time depended on earlier records, so a replay could compute another.

## The design

A row carries its whole position, and `RowPosition` is the only comparator. A stream row has a tie value and an offset. A correction has an order time and a number,
which the client chooses by reading the stored positions first. The primary then treats it as any other write, except that it also replaces a loaded row.

| Choice | Reason |
|---|---|
| The number is the epoch of the history entry, or the stored number plus 1 if that is greater | With "stored plus 1" alone, an older correction in an archive beats a newer one after a rollback. The epoch alone fails for rows restored from another cluster. |
| One position for all fed generations, the greatest | The projections copy the trailer, so the generations cannot disagree. |
| The order time is at least the floor of an earlier retention | The primary needs no exemption for corrections, so a delayed copy cannot undo an expired delete. |
| A correction at or below the as-of time of a newer version is refused | It was prepared against another snapshot. Above that time it commutes, and 0.3.0 refused it needlessly. |
| A correction of a future row waits | Its position would hide the producer's rows. This costs up to 5 minutes, which 0.3.0 mostly avoided by revoked times. |

## Floors within a millisecond

Rows of one millisecond are not ordered by their microseconds, so a floor inside it could remove a winner and admit a replay of the loser.

| Option | Result |
|---|---|
| Every floor covers its whole millisecond (the first plan) | Not built. With `--as-of 12:00:00`, a row at 12:00:00.0004 is in neither the snapshot nor the store: one lost update per load at 1,000 updates a second. Stored rows of that millisecond would also count as loaded, and vanish in a rollback. |
| Stream rows count at the end of their millisecond | Not built. Daily rows dated exactly at the as-of time would survive their snapshot. |
| Floors stay exact, and a winner inherits the loser's later order time | Built first, and removed. It depended on arrival: a record that the as-of time hid was gone when its later-dated predecessor came, and that older record was served (`as-of-time-splits-millisecond`). |
| Keep the hidden record, or its position, beside the loaded row | Not built. Daily rows would all take it, the record lacks later derived columns, and a position alone cannot restore a row that its predecessor has replaced. |
| The second option, and the registry extends the as-of time of daily rows (chosen) | Rows compare by one time first, so every floor is a cut in the order. No update is lost. |

The extension needs a stream's checkpoint in the source, and files whose newest rows are dated exactly at an as-of time in whole milliseconds. Otherwise the records of that
millisecond beat the snapshot. That differs from 0.3.0 only where the snapshot contradicts the stream at that very time.

A correction now beats only what it has read, and no longer its whole millisecond. One of 0.3.0 keeps that, because it may have replaced a Kafka record that had no stream origin yet.
An erasure covers the stream rows of its whole millisecond. It is dated 250 ms before the command returns, so no wanted row is lost.

## Repeats through a stateless gateway

A repeat whose first attempt never reached the registry is the same request as a first attempt, so no store can treat the two differently.

| Option | Result |
|---|---|
| A hash of the positions in the write ledger | Not built. Any write to one of the keys would make the repeat fail, so a large correction of a live source would never finish. |
| A keyed correction takes its own event time, and is refused if a stored row is later | Built first. It is safe by construction, but refuses the main use, a backdated correction from a program that sets keys. |
| The write ledger holds the positions (chosen) | No row is sent before they are recorded, so an unrecorded attempt had no effect, and the correction takes effect once. It costs 11 bytes per row, for as long as the key is kept. |

Callers that want to fix the moment themselves get the positions as a token. The prefix `repeat-of:` is refused, because as a new key it would take effect again.
A program that forges a token can skip the history entry, which open corrections prevented.

## Stored rows

Nothing is rewritten. `LegacyTrailer` first read an old trailer as a correction at its latest revoked time, which [revoked-times](revoked-times.md) replaced. The compact record has three flag bits, and the stream flag took that of
the trailer. So a Kafka row is as small as a pushed one, and a row with a trailer uses the verbatim layout, about 20 bytes more; the trailer itself shrank from 32 to 16.
Decoding a header takes about two more instructions. In nine alternating runs of `TableBenchmark` with 20,000 rows, at a load average of 70 to 110, a read took 91 to 118 ns before and 79 to 125 ns after.

A real 0.3.0 cluster received pushes, 3 s to 7 s ahead for a third of 300 keys, corrections and two replace loads. A copy of its directory was then opened by each release.

| Step | Keys that differ, in three runs |
|---|---|
| Start, and a replay of every pushed row | 0, 0, 0 |
| Restore of the 0.3.0 backup, and the replay | 0 (one run) |
| Two data rollbacks, each with the replay | 3, 6, 0 |

The six that were examined are the price of raising: a hidden row that is dated before the revoked time now loses to the correction. No revoked row returned.

## Training and loads

`AsOfIndex` uses the comparator. `CorrectionHistory` [keeps the revoked rows of earlier releases](revoked-times.md#training-sets). `MissedMerge` uses the merge operator, and the
backup's `RowSpool` no longer chooses among rows. `TiedRows` stays in SQL: it ranks a load's rows of equal event time by their index in the files, which no position holds.

## Tests and scripts

The checker now knows each correction's position, checks that it is the least one above the served rows, and treats each attempt as a write. It no longer allows any
outcome that depends on a node's clock. The tests of revoked times and arrival epochs went with their mechanism.

Of 600 seeds, one failed: a correction was recorded during a switch, read the new version, and was refused as older than it. The token now has the epoch of the read, which waits for the switch to end.

| Regression script | Result |
|---|---|
| `row-after-correction-beats-newer-snapshot` | Passes with its bad rows 10 s ahead instead of 240 s, for which a correction now waits too long |
| `writer-sends-restore-rows` | Passes with `setTrailer` in place of `addTrailer` |
| `known-correction-drops-new-rows`, `deposed-primary-acknowledges` | Obsolete: both need the immediate correction of a future row |
| `correction-without-history` | Obsolete: `overwriteAsync` is gone |

## An independent review

| Finding | Result |
|---|---|
| Release 0.3.0 also gave revoked times to a key's loaded row, or to a placeholder for it. Raised, that row passed for a written one, and survived a data rollback and later loads. | Fixed. `RowTrailer.getVersionMicros` assigns stored rows to versions without those times. |
| A loser raised its winner in the served table, but not the copy in a staged version. Seed 81051 reported it. | Fixed. The loser goes to the staged version if the merge copies the winner. Copying the winner itself was rejected: it can lack a column whose backfill has passed the staged table. |
| gRPC wrote a correction that had both `prepare_correction` and a token. | Fixed. It is refused, as in HTTP. |
| `as-of-time-splits-millisecond` | Fixed since, as above. Its three tests pass unchanged. |
| `old-correction-hides-later-rows` | Fixed later, in [revoked-times](revoked-times.md). It was a wrong answer: 0.3.0 promised to serve the producer's rows that follow such a correction. Lifting them to the revoked time is not associative, since a row can meet the revoked row before the correction. |
| `forged-token-skips-history` | Open. A primary could know the issued epochs, but tokens never expire, so a forger would reuse one. Only a signature over each shard's rows binds an entry to them. |
| `repeated-correction-waits-for-future-row` | Open. A repeat reads the positions before it asks the ledger, which has no lookup without a proposal. |

| Changed check | Verdict |
|---|---|
| Corrections in `KeyModel` | Stricter: one position instead of a set, and it found the second bug above. |
| `RowModelTest` | As strict for the new rules. It has whole seconds and no stream rows. |
| Liveness ignores repeats | Weaker: a store that refused every repeat passed. The checker now reports each `CONFLICT` of a correction that no newer version covers. |
| No as-of time in a jittered millisecond | It avoids `as-of-time-splits-millisecond`. The jitter is new, so no earlier workload was reduced. It went with the bug. |
| Two end-to-end tests correct a present row | Weaker: no real process waited for a future row. Their rows are 5 s and 2 s ahead again, and the first asserts the wait. |

A separate model checked 60 keys over HTTP after each of 655 steps: pushes, corrections by key and by token with three concurrent copies, late repeats, 11 version switches, 6 reshard requests and
2 killed stores. No row differed.

## The patch of the independent record check

`future-corrections.patch` made that check's model agree with 0.3.0. It is right in substance: 0.3.0 dated such a correction at its arrival and revoked the replaced times, and the model
had the rule of 0.2.0. So the 381 reports were the model's. It has two flaws. It tries the start or the end of the call for all corrections of a key together, so a mixture
is reported falsely. It also drops a correction that has a revoked time, which the store accepted.

Do not apply it to 0.4.0. The model there is the unpatched one without its `elif` branch, with positions compared in milliseconds.
With that model, a run of 120 s with ten faults, 175 corrections, 43 loads, 18 rollbacks and 31 erasures had no violation.
