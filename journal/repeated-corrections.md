# Repeated corrections

## Problem

A correction replaces whatever its key holds. If only a repeat reaches the key, the store must tell a row that was written since the first attempt from a replay of the bad row.
Both have a later created time than the first attempt, and a caller may set any `_created_time`, so the stored rows of the two histories can be equal. Every rule on created times therefore fixed one and broke the other:
[failed-correction-repeat-undoes-write](bugs/failed-correction-repeat-undoes-write.md), [repeated-correction-keeps-future-row](bugs/repeated-correction-keeps-future-row.md),
[split-correction-loses-to-replay](bugs/split-correction-loses-to-replay.md) and [unsent-correction-part-undoes-write](bugs/unsent-correction-part-undoes-write.md).

## Decision

The store records the missing fact, and no longer knows whether a request is a repeat.

- A correction has one epoch, which the write ledger keeps with its key.
- The image lists the open corrections of each source generation. The client finishes one once all its rows are saved, and otherwise it expires after an hour.
- While one is open, a row that raises its key's event time gets that epoch as its *arrival epoch*. A row with an equal event time inherits the stored one. The trailer's barrier field, which only corrections used, holds it.
- A correction that meets an arrival epoch of at least its own takes the position of its own event time, as if it had arrived first.
- A correction that is not open changes no row. It is refused at a key that it has not reached.

| Rejected | Reason |
|---|---|
| An arrival time in every row | 8 bytes for each row, and a format that nodes of 0.2.0 cannot read |
| Replacing only rows whose event time precedes the first attempt | A lagging or daily producer's later rows are dated before it. |
| Refusing every repeat that meets a newer row | Safe, but with a running producer most repeats would fail. It is the rule before `cluster upgrade`. |
| Arrival epochs for a fixed time after each correction | One successful correction would grow a streamed source by a third. |

## Checks

`RepeatedCorrectionTest` gives one shard each correction at once, and another late, split and repeated, among replays and writes with random created times. Both must serve the same rows.
`RowModelTest` adds delayed and overlapping corrections to future rows, data versions and erasures. Both passed 5,000 seeds. The mutations `correction-later-write` and `correction-later-replay` remove the two halves of the rule.

On real processes, a correction of 80 keys was refused for future rows. Its repeat kept 20 later rows, and replaced 20 replayed rows and 40 that had been created in the future.

## Cost

A correction takes three registry commits instead of two, and two of them change the source's entry in the image. While a correction is open, each written row of its source takes 32 bytes more until it is written again.
That lasts an hour after a failed correction, after one of a Java client of 0.2.0, and after `overwriteAsync` without `finishCorrection`.

A primary learns of a correction within its lease. A row that a primary accepts before that, while it is cut off from the registry, is ordered before the correction.
