# Operations on real processes at ten times the size

**Question.** The disk budget was tested with tables of at most 2 GiB. Does each operation still end or get refused at ten times the rows, while another source is served?

**Set-up.** Each store had an ext4 file system of its own, and all processes shared four cores with builds. A probe read and wrote 50 rows of another source throughout. Each step ran once.
The machine allowed 15 GB of disk and 18 GB of memory. So the rows are ten times as many as in the bugs' cases, but mostly narrower than their 1,000 bytes, and 4 million event keys have 36 events instead of 66.

| Step | Stores; memory and disk of each | Result | Peak disk, MiB | Longest gap of the probe's writes |
|---|---|---|---|---|
| 8 replace loads of 2.5M rows of 450 bytes | 1; 6 GiB, 12,343 MiB | 94 s | 9,581 | 0.5 s |
| Then erasing 200,000 keys | | 293 s | 11,176 | 0.5 s |
| Then a reshard | | Cancelled for the disk; the next load ended | 11,203 | 0.8 s |
| Replace load of 5M rows of 1,000 bytes | 1; 9 GiB, 3,903 MiB | Refused; its space was free 40 s later | 3,055 | 0.4 s |
| Replace load of 14M rows of 500 bytes | 1; 12 GiB, 10,351 MiB | 93 s | 7,374 | 0.6 s |
| Then a backfill | | Failed for memory | 9,539 | 0.5 s |
| Replace load of 14M rows of 170 bytes | 1; 12 GiB, 8,861 MiB | 86 s | 2,966 | 1.0 s |
| Then a backfill | | 59 s; the tables doubled | 6,531 | 0.6 s |
| Then a reshard to 12 shards | | 75 s | 7,567 | 0.6 s |
| Replace load of 5M rows of 170 bytes | 3; 3 GiB, 3,903 MiB | 35 s | 1,059 | 0.8 s |
| Then rebuilding a wiped store | | 10 s | | 1.3 s |
| Restore of that backup | | 33 s | 1,402 | |
| Then a backfill | | Failed for memory | 2,637 | 0.9 s |
| The same restore | 3; 3 GiB, 965 MiB | Refused | 911 | |
| Merge loads of 4M keys with 36 events | 1; 8 GiB, 13,836 MiB | 510 s; served 29 s after a kill | 13,619 | 0.9 s |
| Merge loads of keys with 66 events | | Refused at 2.5M keys; served 31 s after a kill | 13,611 | 0.7 s |
| Then erasing 1,000 keys | | Executed after 6 minutes; still purging when the run ended at 700 s | 13,617 | 0.9 s |

No store stopped, and no read of the probe failed outside restarts and restores. A restore serves no source before its end. Only the runs with 4M keys and with 14M rows of 170 bytes had the fix of the stall below, and the run with 66 events preceded all of this work's fixes.

## Sizes

| Rows | Memory, bytes each | Disk, bytes each |
|---|---|---|
| An `int64` and a string of 500 bytes | 557 | 552 |
| An `int64` and a string of 170 bytes | 213 | 222 |
| Events with an id and a boolean, 36 or 66 for each key | 15.5, 19.4 | 73 |

`genlock_store_disk_required_bytes` was within 1% of the capacity whenever a load was refused for its tables.

## What it showed

- [Writes stalled](bugs/tight-disk-stalls-all-writes.md) on a small disk that loads had filled. That is fixed.
- **A backfill needs far more memory than `plan` says.** Each row moves to a larger record, and compaction lags. Tables of 1,014 MiB reached 2,165, and those of 7,436 MiB passed the limit of 8,765, with estimates of 300 and 280 MiB. The manual's sizing now allows for it.
  Pausing for compactions was considered and not built: by calculation the larger table would be copied eight times, and each copy of a shard exceeds the memory limit.
- A purge is paced to take 200 s on each loop. A disk with room for one checkpoint runs the loops in turn, so it takes that long for each.
