# A load's rows are written once

This continues [data-version-files](data-version-files.md).

## The problem

Each voter wrote a loaded row to the log, then to a row file in every checkpoint that the growing log forced, and once more after the switch. Each of those files came from a scan in hash order.
A rollback of 10M rows spent its store CPU like this (one profile, load average 27):

| Work | Share |
|---|---|
| Applying entries, on three replicas | 22%, over half of it cache misses in the index |
| The primary: reading the archive, comparing rows, counting deleted ones | 21% |
| Checkpoints: scans; file writes | 8%; 9% |
| Sockets and their copies | About 10% |
| The log | 7% |

No part dominated, so only removing whole steps could help. Three replicas on one disk of 1.07 GB/s also need 3 s for each copy of 10M rows.

## Options

| Option | Result |
|---|---|
| Postpone the checkpoint until after the switch | Not built. The command would wait for one write, but the scan and the second write would follow, and the log would hold the whole load for a start to verify. |
| Append applied rows to a file, beside the log | Not built. No scan, but two writes during the load: 6 s on one disk. |
| Write the rows to the file, sync it, and log a reference (chosen) | One write, no scan and a small log. It is local to a voter, so entries, caches, delayed replicas and the commit protocol are unchanged. An entry with loaded rows takes two syncs in a row. |
| The loader or the primary builds a file that replicas fetch | Not built. The primary must filter erased rows and compute derived columns, and caches have no disk. |
| A rollback by one command, on which each voter loads its own archive | Not built. Archives differ physically between voters, caches have none, and the switch would need a new protocol to wait for every replica's load. A rollback therefore still sends every row. |

A file is a table's copy while both have the same number of rows, and all rows came from it. That one comparison covers repeated keys, erasures and expiry.
Purges needed three more rules: an erasure's entry ends the open files, a discarded entry disqualifies its file, and a start cuts off blocks that no record refers to.

## Each change by itself

CPU seconds of three stores for 10M rows, single runs on 11 shared CPUs at a load average of 20 to 70.

| Change | Before | After |
|---|---|---|
| Files and batched indexing together: shard loops in the second replace; in the rollback | 48; 38 | 27; 25 |
| The same: log and file threads | 16; 11 | 11; 10 |
| The same: disk of a store with two versions, MiB | 2,993 | 1,985 |
| Batched indexing, with records written front to back: ns per applied row, on one thread, two alternating runs | 290 to 465 | 170 to 260 |
| An initial heap of 64 MiB instead of 2 GiB: `genlock --version` under ZGC, s | 2.7, 3.0 | 1.4, 1.4 |

ZGC allocates its initial heap, a 64th of the machine's memory, before the first class loads. That had passed for the cost of picocli.
Three changes were measured only together with the rest: the warm-up that overlaps copies and does not delay a cold recovery, merges that use spare CPU time, and snapshots from files.

## Where the time goes

[storage](../docs/internals/storage.md#measurements) has the times on 12 idle cores, beside 79ae4caa. They include the loader that reads its files once, and the parallel backup. Only the restart is near its target.
The phases come from the busy cores in each quarter of a second, and from the logs. The limits are those of one disk at 1.07 GB/s written and 2.1 GB/s read, for three replicas.

| Step | Time | Limit | Phases |
|---|---|---|---|
| Second replace | 10.3 s | 3 s | 2.5 s on two or three cores while the command starts; 1.2 s on nine cores, probably its validation; 5.5 s on eight cores; about 1 s on two or three. The stores take 41 to 43 s of CPU. |
| Rollback | 8.1 s | 3 s | 1.3 s on two cores; 6 s on four to eight; 0.7 s on one or two. The stores take 32 to 38 s of CPU, and 4 to 10 s of the cores' time is spent waiting for the disk. |
| Restart | 6.3 s | 1.5 s | 0.9 s until the launcher's JVMs run; 1.3 s to open the disk; 3.2 to 3.6 s on all 12 cores to load the rows beside the JIT compilers; 0.4 s to recover the shards. |
| Rebuild | 8.7 s | 1 s | 2 s until the node joins; about 5 s of copying on five to seven cores; 1 s to end. The copy's rate starts at 125 KB/s and at most doubles every 100 ms. |

What stands in the way:

- A replace or rollback costs 3.4 to 4.3 µs of store CPU per row, which alone fills 12 cores for 3 to 3.6 s. In profiles on a busy machine, the shard loops had 40 to 55% of it, and over half of theirs was the primary's:
  comparing each row with the staged table, and counting deleted rows. The optimizing compiler took a fifth in each of a process's first two loads, and the node loop's copies a sixth.
- A shard has one uncommitted entry of 512 KiB, which waits for two syncs in a row. That probably explains the idle cores, but was not measured.
- Every command and node spends 1 to 2.5 s on starting a JVM.
- Nothing above 10M rows was run, nor a load beside reads, nor a start from a cold page cache.

## 600 sources

One command replaced 600 sources of 10,000 rows in 56 s, with 175 s of store CPU, at a load average of 52. Each source thus costs about 0.1 s per node, whatever its size.
Each change of the image and each status request is linear in the sources, so a night is quadratic in them, but small: 15% and 12% of the shard loops' time in that run, and 4 s per node to save layouts.
The run also showed three costs per file, which are fixed but were not measured again: a search for damaged archives in every tick, a file for each small table in a snapshot, and one task that committed all of them.

## Wrong guesses and failures

- Eight concurrent reads per file at a start gave 440 to 820 MB/s from a cold cache, against 235 to 1,371 MB/s for one. The disk was shared. It was dropped.
- Sizing a staged index for the served table's rows would save 8% of the shard loops' time. It was not built: a small load on a full node could then fail.
- A warming node could withhold its acknowledgements, but commits wait for a joiner that is close. It acknowledges roster version 0 instead, so it is not proposed.
- An abandoned load kept its file, because nothing filled the log any more. Dropped staged rows now count towards a checkpoint.

## Changed checks

| Check | Change |
|---|---|
| `RowFileEndToEndTest` | It took the existence of a version's files as the sign of its checkpoint. Files now exist first, so it also waits for new checkpoints. It gained a crash during a load. |
| `CheckpointScanTest` | A reused file no longer raises the log's limit, so its counted size is 0. |
| The simulator | A restarted store warms up for up to 200 ms. With that on first starts too, two cases of `LeaseDelegateTest` failed, whose cause was not traced. |

On real processes, with 3M rows and every row read back, a load survived `kill -9` of all stores, a full disk on one, and a deleted file followed by a crash. A rollback survived `kill -9` of all stores.
`kill -9` keeps the page cache, so unsynced blocks are lost only in the simulator.
