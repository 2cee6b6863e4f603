# Storing each value once

Every view generation was a table: a second key, header and index slot for each row, and a copy of each value. A row with 48 bytes of key and values
took 348 bytes under three generations, and a change of `max_staleness` copied the whole view. Each write replaced 13 records in the cluster, and
the protocol loops saturated at 500,000 rows/s. See also [read-time-evaluation.md](read-time-evaluation.md) and [store-memory.md](store-memory.md).

## Byte roofline

For an int64 key and 10 float32 columns, on one replica:

| Bytes | Needed | View tables, three generations | One record |
|---|---|---|---|
| Values | 40 | 160 | 40 |
| Key | 8 | 32 | 8 |
| Event and created time, which order the writes | 16, or about 10 as a difference | 40 | 16 |
| Null bits | 2 | 8 | 2 |
| Tag, flags and lengths | 1 | 36 | 9 |
| Index at its mean load, and rounding | 10 | 72 | 18 |
| Total | **71** | **348** | **93** before records were made compact |

Each further generation can cost nothing, because it is a function of the source row. Work follows the same count: one record instead of three on each
voter, and one instead of two on each cache. From the [unit costs](roofline.md), a row with any number of arithmetic generations needs 0.5 µs to validate and
compare, 5.1 replacements at 0.33 µs, and 0.4 µs for its bytes: **2.6 µs** instead of 6.4.

## Where a costly feature goes

Strings, lists and loops must not run on a read loop, so some values are still stored. The first three options were weighed and not built.

| Option | Bytes per stored value, beyond itself | Why not |
|---|---|---|
| A view table as before, for a view with any costly feature | The whole view again | One string expression cancels the gain |
| A table for each distinct set of costly features | About 40 per row and set | Two probes. A reader that missed the pending keys could combine an old source row with new values, so every read needs a version check. 20 generations that each change one of five features store 100 values. |
| A table for each column | About 40 | A probe per feature, and the same torn reads |
| **Columns at the end of the source's record** | 9, and 4 per row | Chosen |

One record needs one probe and cannot tear. Switches, sweeps, checkpoints and reshards no longer know about views, and caches receive the same entries as voters.
A reshard or merge copies the columns instead of computing them.

A column carries 64 bits of its fingerprint in every row. A number per layout would take 1 or 2 bytes per row, but needs a replicated mapping that readers,
archives and other shards agree on. With the fingerprint a record describes itself: a reader that does not find its column refuses, whatever went wrong.
The fingerprint includes the feature's share of the view's step limit, because that can turn a value into an error. Adding a string feature to a view
therefore recomputes its other string features, which is the price of values that equal the training sets'.

The price of one record is that a backfill rewrites whole records, and that a cache holds columns which no view reads.

**Completion** was a comparison of row counts. Records have no count per column, so a column is now complete after one scan that began after its start. A new primary
scans again, and skips the records that have it. A shard's checkpoint holds each column's state, so a generation whose columns exist completes in two empty entries.

**A wrong first version.** The backfill added its value only if the stored row was equal in the row order. A superseded future row changes the stored row's trailer
and nothing else, so such a record was skipped and never got its column. The same rewrite read the table instead of the entry, and could undo a backfill row of its own entry.
Both were found by reading the merged code, not by 100 simulator seeds. `DerivedColumnTest` has both orders. A third hole appeared when writes began to share entries with commands: a scan survived
a stop and restart of its column, and missed the writes in between. Each hole would have refused reads of one row, so the simulator now fails a seed in which any read finds one.

## Workers

Any interpreted expression had sent its source's writes through a worker thread and a queue of their own. An expression without loops and searches costs at most
its nodes times the row's length, so that bound now decides for each row: up to 20 µs stays on the protocol loop. I had also suspected that workers
inherit the protocol thread's priority; they do not, because it is set with `SCHED_FLAG_RESET_ON_FORK`.

## Arithmetic on read, or stored

Commit `cb0c82f5` stores arithmetic too, and the next one reverts it. One run each, with three stores on a busy machine:

| | On read | Stored |
|---|---|---|
| Table bytes per row and replica: 2M rows of an int64 and 10 float32, three generations that each change about 3 features | **68** | 203 |
| A changed arithmetic feature over 4M rows, from `apply` to the promotion | 0.5 to 1.2 s in four changes; no row is touched | 23 s, for a view that also had a string expression |

With one byte per row instead of the fingerprints, nine stored values would still need about 105 bytes. Stored arithmetic was not timed on a quiet machine or under heavy writes.

## Writes

`dense.yaml` with two generations, 100,000 vectors/s, no rollouts and six stores on 12 of 32 cores. `f1fe343d` had 300,000 customers and runs of 20 s, and predates scheduled visibility. The others had
100,000 customers and runs of 10 s, and alternated. The host's contention, in seconds of vCPU wait per invocation, is in brackets; the invocations of `69b149bd` were about three times as long.

| Offered | `046ec18` | `f1fe343d` | `69b149bd` |
|---|---|---|---|
| 250,000 rows/s: write p99, ms | 249 (20), 24 (2), 26 (12) | 20.7 (3) | 90 (96), 174 (46), 45 (17) |
| 1,000,000 rows/s: acknowledged | Saturated near 500,000 earlier | 998,000 | 1,006,000; 1,021,000 |
| The same: refused writes; read p99, ms | | Under 1%; 5.5 | Over 1%; 27, 26 |

**The rate is reached only in saturation, and the latency target only once.** At 1,000,000 rows/s the protocol loops of `f1fe343d` used 3.9 µs per row, against 9.3 before and a roofline of 2.6, and the hottest shards refused writes.
I took the entry limit of 128 KiB for the cause and doubled it, which did not end the refusals. With rollouts and 100,000 rows/s, write p99 is 54 to 56 ms against 26 to 27 ms at `046ec18`; it was 95 to 157 ms with every string
expression on a worker. A profile of the protocol thread showed no long task that explains the rest.

## The worst gaps

One view of 1M rows and six features at 250,000 rows/s, one run each of `69b149bd`:

| Case | Result |
|---|---|
| Two generations, nearly all features strings | 249,000 rows/s, write p99 44 ms |
| 20 generations, each with its own string expression | **Saturated at 156,000 rows/s.** 20 columns exceed the bound for the protocol loop, and a source has one worker per node. |

The view of `backfill.yaml` has a string expression, which I noticed only when its run outlasted a timeout of 110 s, the load of 40M rows included. Over 4M rows such a backfill took 16 and 24 s on a busy machine, and three
generations took 168 bytes per row, against 61 for a view without strings. So string backfills may be slower than the 45 s of view tables; 40M rows were not timed, with either kind of feature.

Not tried: concatenation on read, which is only a copy and would remove every derived column of the reference workloads; several workers per source; backfill entries that hold only the new values; an entry size that follows the commit time.

## Directories of 0.1.0

No file is converted. Old checkpoints and entries hold every source row, so recovery skips their view rows, and a kill has no intermediate state to find.
Arithmetic views are readable at once. A complete view whose columns the shard does not list gets an ordinary backfill, at the pace of a merge, and its reads are
refused until that has reached the row. Taking the values from the old view rows would avoid the wait, but recovery runs before the node has any definition.

Directories of `03e80fb` and `046ec18` with 300,000 rows, an arithmetic view and a view with two string expressions were each started and killed with `kill -9` six times: 4 and 8 s after
the start, and 0.1 to 2 s after the first answer. Every read in between was right or refused, and all rows were right at the end. On a busy machine the
string view was complete 4 and 9 s after the arithmetic one answered. `ViewTableMigrationTest` restarts after every entry.

## Not built: one record across source generations

A source generation that only adds columns still has its own table, so a row that feeds both is stored twice until the older one is retired.

| Option | Obstacle |
|---|---|
| One table for the family | Each generation has its own data versions, and a replace of the older one alone swaps its table. Versions would have to become tags in each record, and archives a sweep. |
| The older table as an overlay, whose row is the greater of its own and the newer one's projection | Sound for plain writes. Every read of the older generation needs a probe per newer one, and corrections, different retentions, replaces, scans and the retirement of the newer generation each need a rule that copies rows back. |
| The newer table holds only the added columns | Saves the values but not the key, times and slot, about a third of two records. It needs two probes and a version check. |

The overlay is the most promising. It would also let a new generation start with the older one's rows.
