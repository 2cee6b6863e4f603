# A restore failed without any fault on a source with costly expressions

**Found by** two independent testers of the operator's tools, the second after the first fix.

**How it showed.** A restore of 8,000 rows of 64 bytes, with 1,200 string features, ended with `OUTCOME_UNKNOWN` on saturated CPUs. With the store's expressions
excluded from JIT compilation, so that its six shards saved about 25 rows a second, it did so after 40 s, while the row count was still rising.

**Cause.** The client sees progress only in acknowledgements. Its smallest window, 16 KiB per shard, took longer than an attempt's timeout, so it discarded every reply.
On a second run, stored rows are acknowledged at once and the window grows. The first large message of new rows then blocks all smaller repeats in the store's queue.

**Fix.** Loads and restores of a costly source begin with a few rows, at most quadruple their window per round trip, and can shrink it to one row.
The shards of such a source share a worker, so the progress of any of them counts. A store ends a costly restore's message after 5 s even if it has begun, and keeps its saved rows.

**Test.** `WriteTest.restoresACostlySourceWhoseShardSavesFourRowsPerSecond`, `WriteTest.beginsTheRestoreOfACostlySourceWithSmallMessages` and
`EntryProducerTest.costlyRestoreThatOutlastsItsAttemptDoesNotBlockTheRepeat`. On real processes, the slow restore above was interrupted at 2,500 rows, run again, and finished.

**Cost.** About six round trips until the window has grown.

**Failed attempts.** Fragments of 4 KiB alone. Then a window that could shrink to one row, without the limit on growth and the store's timeout: it failed after 57 s.

**Not changed.** Rows that arrive before a store has compiled the views get their columns from paced backfills. With normal JIT compilation on saturated CPUs, that took 4.5 minutes
for this backup, and the restore succeeded. The command waits 10 minutes for backfills. See also [repeated loads](repeated-costly-load-times-out.md).
