# Data versions as files

This replaces the scratch files of [archives-and-purges](archives-and-purges.md). [staged-files](staged-files.md) later moved a load's rows out of the log.

## The problem

Checkpoints and the log held every archived row, each checkpoint rewrote all tables and archives of its shard, and each start rebuilt the archive files.
Disk space and start time grew with the number of archives. A backup read one page of one shard at a time.

## Who makes the file

| Option | Result |
|---|---|
| The primary builds a file, and the log holds its reference | Not built. A replica could apply the switch only after a transfer and a load. Caches have no disk, and delayed replicas acknowledge nothing, so they would need a second path. Rollbacks filter and expand rows at the primary. |
| Rows travel in the log once, and each voter writes its own file (chosen) | Replication is unchanged. Loads and rollbacks still insert every row on a shard loop of every replica. |
| Append staged rows to a file as they are applied | Not built. It saves one scan, 130 ns a row, but the file would keep removed and replaced rows. |

A file is reused only while its table is unchanged. A streamed source is thus rewritten by each checkpoint, as before. Purges copy an archive instead of zeroing rows in place, because a torn block
would look like damage. Blocks keep their numbers through rewrites and repairs; restarting the scans instead could starve a rollback under frequent erasures.

Quarantining the node for a damaged archive was rejected: with one replica it would discard the served rows too.

## Loading or mapping

`MappedVersionBenchmark`, which the commit "Remove the mapped data version" deletes, is a prototype outside the store: 10M rows of 80 bytes, batches of 32 checked lookups, four alternating rounds, load average 70.

| | Loaded table | Mapped file under a table |
|---|---|---|
| Open, from the page cache | 2.6 s | 0.04 s, with its checksum |
| Lookup, no newer rows | 172 to 198 ns | 199 to 223 ns |
| Lookup, 10% newer rows | The same | 300 to 336 ns |
| Lookup outside the page cache | | 1.6 ms (one run of 320) |

Loading stays. Reads are the main job, and one page fault would stall a read loop, so sources larger than memory are not offered.

## Measured

`DataVersionBenchmark` with 4M rows and two loads, alternately, on 11 shared CPUs at a load average of 53 to 105. Every row was checked. The old build is 2901e440.
The new one also has two shard loops per store, so these times do not separate the two changes. No quiet machine was free.

| | Before | After |
|---|---|---|
| Second replace, s | 11.0, 10.7, 15.0 | 10.6, 9.6, 12.8 |
| Rollback, s | 7.4, 7.3, 7.5 | 5.4, 6.3, 6.7 |
| Restart of all stores, s | 17.4, 15.0, 17.3 | 15.7, 14.2, 17.0 |
| Rebuild of a wiped store, s | 17.7, 14.1, 14.9 | 13.2, 13.0, 12.3 |
| Backup (nine each), s | 6.5 to 8.7 | 4.2 to 6.3 |
| Restore, s | 19.5, 20.5, 20.8 | 13.1, 20.2, 16.1 |
| Disk of a store after the rollback, MiB | 1,891 to 1,907 | 1,307 |
| Disk after one and eight replaces of 1M rows, MiB (one run) | 100; 2,036 | 199; 987 |

Single profiles separate some of it, as CPU of three stores. Files cut the recovery from 16.9 to 8.1 s, and sizing the index first to 7.1 s. Files alone left the backup at 8.4 s.
About 12 s of a restart or rebuild are not row work: two commands, the JVM, the warm-up and the fence. The CPU of the loader was not reduced.

## Wrong guesses and failures

- Storing a table's seed, to insert in index order, was dropped unbuilt: the file of a growing table is uneven, and would form long probe runs.
- `RowFileFaultTest` exceeded the scheduler's event limit. A merge that waited for an archive counted the wait as scanned rows, and ran rounds without a pause. The test's waits were shortened before that was known.
  It has its original timing again.
- `RowFileEndToEndTest` found that a node exited if it met damage before its first image.
- The mutation `file-of-fuzzy-scan` survived 40 seeds, so it has `CheckpointScanTest`.

## Changed checks

| Check | Change |
|---|---|
| The expected failure of `replays-grow-archives` | It wanted no repeated row at all. `ArchiveStoreTest` now bounds the archive at three times its distinct rows over 20 replays. |
| `ArchiveStoreTest`: a scan returns each row once | It may repeat a part of one block per rewrite. Its contract was always "at least once". |
| `DerivedColumnTest`: a trailer changes during a backfill | That no longer happens. The same steps now replace the row. |
| Script `restart-replays-replace-loads` | It measures a thread that was renamed, so a copy sums the node and shard loops. |

## Left

- Rollbacks and loads by reference, or at least with a cheaper insert: applying rows is 40% of the shard loops' time, half of it cache misses.
- A rebuild's sender scans its tables instead of sending its files, and backups scan too. Incremental backups need files that are equal on all replicas, or one fixed donor.
- Random simulator runs tear and fail file writes, but only the scripted tests damage files. No test in the repository fills a real disk during a file write.
- Nothing was measured at 10M rows on a quiet machine, or at 40M entities.
