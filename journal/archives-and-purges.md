# Archives on disk, and the purge after an erasure

## Archives

A replaced data version must leave memory, survive restarts, reach new replicas, and lose the rows of an erased key.

| Option | Verdict |
|---|---|
| Durable archive files that checkpoints refer to | Not built. It saves rewriting an archive in each checkpoint, but adds a second kind of durable file, with its own recovery, transfer and purge. |
| Scratch files that checkpoints and the log rebuild | Chosen. Nothing new is durable. An archive takes disk twice, and lengthens checkpoints and starts. |
| Removal by copying the file | Not built. It moves rows, and so invalidates the cursors of running scans. |
| Removal by zeroing rows in place | Chosen. An offset stays a valid cursor. The space returns only with the archive. |

Measured with 20M rows of 8 + 76 bytes on three shared CPUs, with the file in the page cache:

| | |
|---|---|
| Drain, 256 KiB every 2 ms | 15.5 s, with 6.8 s of CPU on the loop; a task waited p50 0.9 ms, p99 4.2 ms |
| The same with a reused buffer | 14.9 s, 6.3 s; 0.8 ms, 3.2 ms. The guess that growing the buffer dominated was wrong. |
| Scan | 18M to 33M rows/s; 12M with 10,000 removed keys |
| Zeroing those keys | 10 to 11 s |

## The purge

The first plan tagged each checkpoint as old or clean, and forced a checkpoint of idle shards. That is unnecessary: a shard whose checkpoint precedes an
erasure has the erasure's entry in its log. So "no entry before this position" implies clean checkpoints, and the existing rule for due shards does the work.

The purged epoch is not saved. A saved one would have to be lowered durably before a joining replica writes its first old entry. Instead a node purges again
after each start, which rewrites only the shards that have log entries.

Polling the replicas' erased epochs would miss a joiner that replays old entries and catches up between two ticks. So every write to the disk lowers the purged
epoch to that of the writing replica. The price is a purge for each new shard, whose first entry is written at epoch 0.

On three store processes that shared three CPUs with their clients, each with 354 MiB of tables and 166 MB of archives, under 10,000 rows/s and about 600 reads/s:

| | |
|---|---|
| `erase --wait` of one key | 60 s. Ten files held the key or its value before, and none afterwards. |
| With one store down during an erasure and another killed before its purge had ended | 98 s after their restart, and no file held the keys |
| Reads meanwhile | None failed; p99 per 10 s was 2.2 to 6.0 ms |
| 50,000 new keys/s for 20 minutes, retention 30 s | Table memory 674 to 676 MiB. Disk 1,934 to 2,052 MB from the third minute, and 1,480 MB once idle, of which 800 MB were spares. |

Spares are deleted, not zeroed: zeroing writes as much as the log holds, whereas without spares syncs are only slower until new ones exist.
