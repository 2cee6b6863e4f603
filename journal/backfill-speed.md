# The speed of a backfill

## Problem

A backfill of a string expression over 10M rows took 42 s in 0.3.0. The target is 8 s, and is **not met**.

`python/benchmarks/backfill.py` times `cuisine + '/0/' + city` from `apply` until the view is ready, and then checks every row. A new local cluster with three stores and three replicas had 12 CPUs of a quiet machine, and no reads or writes.

| Version | Seconds | CPU of all stores, s |
|---|---|---|
| 229b0952 | 31.8; two more runs hit the measurement's timeout of 85 s, which also covered the load and the check | 74.6 |
| With a prefetch of the stored rows | 29.4, 31.9, 32.5 | 74.0, 74.6, 80.3 |

## Profile

On 12 CPUs, `cluster up` gives each store 2 processors, so that its node loop does all row work. On a loaded machine that loop was 52 to 58% busy during the backfill. The compiler took 9 to 24% of a processor, and the log 12 to 14%.

| Work on the loop | µs per row |
|---|---|
| The primary evaluates the expression: CEL 0.83, copying 0.30 | 1.13 |
| It checks that the row is still current, and adds it to the entry | 0.56 |
| It scans the table | 0.34 |
| Each of three replicas applies the row | 0.25 |

**Roofline.** These add up to 2.8 µs per row, or 9.3 s on three loops that do nothing else. With all other work of the loops, 55% of 31 s is 17 s. So no pace reaches 8 s on three loops; all 12 CPUs would need 2.3 s.

## Options

| Option | Result |
|---|---|
| Prefetch a page's stored rows before the check | Not kept. The time did not change, and the check had 25% of the primary's samples against 27%. The prefetch took what the lookups saved. |
| Shard loops, and a share that follows the idle processors | Kept earlier; see [shard-loops.md](shard-loops.md#idle-processors). A store needs 3 processors for its own shard loop, and 4 for two. |
| A share of three quarters | It saturated the loop; see the same entry. |
| Concatenation without CEL | Not built. It would save at most 30% of the row work, for one operator, and would have to repeat the cost limits exactly, because they determine values. |
| Evaluate on workers | Not built. It moves 40% of the row work off the loop, but a store with 2 processors has none to spare. |

## What stands in the way

Every row passes through the log and is rewritten on each replica, on loops that must leave time for writes. Reaching 8 s on 12 CPUs needs a column that is built off the loops as a file, as [a data version is](data-version-files.md).
Stores with more processors were not measured.
