# Bounding entries, and evaluating expressions off the protocol loop

## Problem

Entries were bounded by their input. A view of 1,000 features turned 512 KiB into 81 MB, which fits in no frame, and five regular expressions held the lease's thread until nodes were evicted.

## Options

| Option | Result |
|---|---|
| A time limit per entry alone | One row may take 2.7 s, which is longer than the reader lease. |
| All expressions on workers | A thread hop and a round's wait for every write, although most views are copies and arithmetic. Not built. |
| **Cheap views inline under a byte and time budget, the others on workers** | Chosen. |

View rows are a pure function of the source row, so they can be computed before the row is compared with the stored one. Both paths share one expansion, and the merge never evaluates. Superseded rows
now cost their expressions; a repeated write skips its leading rows that are already stored, without which a write slower than its timeout would never finish.

| Reproduction, one run each on a busy machine | Before | After |
|---|---|---|
| 1,000 features over 60,000 rows | Stores crashed repeatedly | `READY` after 12 s; longest bystander gap 0.4 s |
| Five keyword patterns over 20,000 texts | 29 evictions; writes stalled for 25 s | `READY` within 30 s; no eviction; longest gap 0.5 s |

## The client's queue

A worker per source was not enough: the client puts all sources of a shard into one message and one window, so a gateway's bystander would wait for the slow rows. Measuring which sources are slow, and
separating only those, keeps small string expressions batched, but the first slow row then delays the bystander once in each shard. The store instead refuses a costly source in a shared queue at once, and the client gives it its own.
The price is a message per call for such sources when one client writes many of them.

## Entries that 0.1.0 logged

An entry that fits in no frame exists on one node only, so that node may change it without breaking log matching. Dropping it could lose acknowledged rows at one replica. It keeps its source rows instead, and drops the views
that it wrote, which are then backfilled.

## Memory

Background work stops at 90% of the table memory, on any replica, and the registry ends it. At 100% a write is still accepted if it takes no more memory, which covers deletes and most streams.

## The heap of a small node

Extreme input exhausted heaps of 128 MiB in three rounds. Heap dumps showed:

| Holder | Size | Change |
|---|---|---|
| Two arrays by table id in every shard | 34 to 46 MiB | Hash tables, sized by the live tables |
| Exported rows, limited per shard | 11 MiB | One limit for the node |
| Uncommitted entries with one large row in each of many shards | 28 to 52 MiB | Smaller entries did not help, because an entry has at least one row. Large rows now wait while entries fill 1/32 of the heap. |

After these, one of four seeds still exhausted a heap after 6 minutes, with thousands of shards and no holder above 11 MiB. The fixed cost of a replica, and the buffers of projections, are not bounded yet.

## The price

`dense.yaml` at 250,000 vectors/s, alternated with 046ec18 in runs of 30 s. The first pair ran while the host took CPU time.

| | 046ec18 | With workers |
|---|---|---|
| Worst read p99, ms | 17.9, 2.5, 1.8 | 21.0, 2.7, 2.9 |
| Write p99, ms | 117, 28, 29 | 452, 95, 115 |
| Server CPU per vector, µs | 29.5, 35.1, 35.5 | 29.9, 36.7, 37.0 |

The guess that writes waited for a backfill's worker was wrong or incomplete: with separate workers and paced jobs, one run had a write p99 of 157 ms. Untried: treating string concatenation as bounded, so that it
runs inline; starting a job when its write arrives; limiting a backfill's entry to the pacer's credit.
