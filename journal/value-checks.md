# Value checks of loads, and last reads of features

## Problem

A nightly snapshot with only nulls replaced good data, and one with values 1,000 times too large was served without a warning.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where | In the loader, before the first write. A dry run and a merge get the same check, and stores need no change. | In the primaries' merge. It was added later for HTTP and `ReplaceLoad`; see [the bug](bugs/api-replace-skips-value-checks.md). |
| The served side | The first pages of a scan, which follows the keys' hashes | A profile saved with each data version: it misses streamed rows, and no existing version has one |
| Whether a column had values | The scan goes on until it finds one | The sample alone, which misses a rare column. The price is a whole scan for each replace in which a column stays empty. |
| The load's sample | By row hash, for each column, so it is independent of the threads' order and full for a sparse column | The 256 rows for the memory estimate, which hold 2 values of a column that is 99% null |
| Keys with several rows in a replace | Only the newest counts. The tie filter then ignores event times, so files without repeated keys cost no more. | All rows, as at first: an export of several days passed although its last day had only nulls. A sample of keys, which cannot prove that a column is empty. |
| A shift | A warning | A refusal: real data also jumps, and a refused nightly load makes everything stale |

The thresholds were chosen by reasoning, and tried only on synthetic log-normal and uniform columns. In a dry run of 2M rows with 10 columns, 13 of 248 flight-recorder samples of Java code were in the check.

## Last reads

Store nodes hold the last read of each route in memory, so after a restart `feature list --unused` would have listed everything. The leader therefore asks them each minute, and saves a feature's time if it has advanced by 10 minutes.
Sizes are those of the view and its source, because a feature that is computed on read has no bytes of its own.
