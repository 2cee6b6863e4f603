# Comparing source generations

From cluster version 3 on, a [complete comparison](complete-comparison.md) replaces the sample.

## Problem

A producer moved from `q@1` to `q@2`, and the rollback onto `q@1` was refused because its newest row was older. One tombstone for an unrelated key
gave `q@1` the newest row, the gate opened, and the model read 0 where the truth was 12. Any write could do that, because one event time stood for a whole table.

## Options

They were compared by counterexample; only the last was built.

| Option | Counterexample |
|---|---|
| Ignore tombstones in the newest event time | A stray push still opens the gate. It is kept as one part of the fix. |
| Compare a random sample, without state | A producer that writes both generations always has rows in flight, and a key's previous row may be hours older, so a busy source could never be rolled back to. |
| Ignore rows dated within 5 s of the newest | The last rows that a producer wrote are never checked, which is the reported case. |
| Keep the missed keys in the registry | Keys would stay in its log and snapshots after an erasure. |
| Primaries remember up to 64 missed keys per shard in memory; the registry keeps only the newest missed event time | Chosen. |

A row is confirmed as missed after 5 s, and a command waits for the rows that it found. The sample is a scan that continues from poll to poll, so it reaches every key in time.
It also includes the key of each shard's newest row, because a producer that has just moved has changed too few keys for a sample to find.

## Ending the lag

A clean sample is not enough: erasing or expiring the missed rows gives one too. The older generation must also hold a live row, for a key of the newer one, that is as
late as the newest missed row. If some keys stay missed, the lag becomes a gap, which stops mattering once those rows would be stale anyway. Without that, one test row pushed to an
abandoned generation would block the older one until a full load.

## Wrong guess

A refused command discards its evidence with the rest of its changes. Two new tests showed that a lag which only a refused rollback had seen was forgotten
if a write came before the next poll. The coordinator now commits that evidence before it sends the refusal.

## What cannot be decided

A push or delete for the very keys that were missed, within 5 s and before anything has compared them, looks exactly like a producer that writes both generations.
