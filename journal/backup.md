# Backup and restore

**Problem.** Source rows and the catalog cannot be recomputed. A copy must come from a cluster under load and fit a cluster of another size.

## Choices

Only the chosen design was built; the alternatives were rejected by argument.

| Question | Rejected | Chosen |
|---|---|---|
| Rows | Copying checkpoints and logs ties a backup to the shard layout and needs every node's disk. | The client's scan and block writes. Writes commute, so no instant has to be fixed, and an interrupted restore is simply repeated. |
| Order | Rows first: the saved positions would claim rows that the scan missed. | Catalog first. The scan of a dropped table ends without an error, so each source is checked for retirement after its scan. |
| Partial restore | Marking sources as not loaded: a sealed load or an apply could make them complete. | One flag in the catalog, which refuses other changes and holds views in BACKFILLING. |
| Lost writes | The existing `max_lag` rule, which sees no gap after a quick restore or with `max_lag: never`. | An explicit gap, removed when all open writers have checkpointed from their positions. |
| Numbers issued after the backup | The new cluster id alone: a restarted producer binds to the new cluster and still names `source@N`. Skipping per name misses sources created after the backup. | One floor for all source numbers. Epochs skip too, which fences writer tokens. |

## Measurements

5,000,000 rows of ten float64 columns and one view, 605 MB of backup, TLS, 3 replicas, a 256 MB heap for the command. The 32-core machine was
shared, at a load average of about 40, so these are upper bounds. Times include the JVM's start.

| Step | Time | Peak resident memory |
|---|---|---|
| Backup from 3 idle store nodes, three runs | 15.2, 13.4, 13.0 s | 285 MB |
| Restore into 4 store nodes, one run | 16.9 s | 396 MB |
| Restore into 3 store nodes after a `kill -9` at 205,200 rows, one run | 24.5 s | 405 MB |

The scan has one page in flight and the blocks are written in scan order, so few shards work at a time. Parallel scans were not tried.

A catalog of 18,000 view generations (1,200 unretired, one feature each), 2,400 manifests and 1,200 deployments has 2.0 MB. Encoding it took 480 ms, off
the registry's loop. Installing it is one log entry, applied on the loop of a cluster that serves nothing yet: 407 ms the first time, then 199 and
197 ms. Finishing took 7 to 14 ms. These were measured on the catalog tests' host, without Ratis.

## Under faults

`BackupFaultsEndToEndTest` kills a store node and the registry leader during a backup and during a restore, and all nodes during an earlier attempt. It found no
defect: the client's retries and the scan's restart on a new primary were enough.

## A file for each shard, and reuse

**Problem.** One thread hashed and wrote each source, and every backup copied all rows.

| Question | Rejected | Chosen |
|---|---|---|
| What is unchanged | The registry's progress lags the shards, so it could skip a written source. Comparing checksums is safe, but still scans every row. | The first page of a scan names the term, the data version and the table's change count. A failover therefore costs a full copy of its shards. |
| Sharing files | A pool of shared files saves space in S3, but needs garbage collection, and makes it hard to say when an erased row is gone. | Hard links, or copies by the server. Each backup is complete by itself. |
| A new cluster at the old address | | Refused. Its empty backups would displace the good ones. |

With 10M rows and 3 stores on 12 quiet cores, in three alternating runs of `DataVersionBenchmark`, a backup fell from 10.6 to 12.8 s at 79ae4caa to 4.1 to 4.5 s. That is before the class archive. **The target of 3 s is missed.**
The first 2.3 s use only two cores, for the start of the JVM, picocli, Netty and Jackson. An archive that is trained on a real command should remove part of that; it was not tried.
On an overloaded machine, a backup of 10M rows took 8.9 s, and the next, which reused every file, 4.2 s.

**The restore's target of 6 s is missed by far.** The command now verifies and sends its files in parallel, but the stores limit it. On an overloaded machine it took 32 and 35 s, and one store's loop 18.7 s of CPU:
4.9 s to apply rows, 2.3 s to build entries, and 1.7 s for checkpoints. Restored rows take the path of streamed writes, in entries of 256 KiB, and are written to the log and again to a checkpoint.
They need the path of a replace load, whose rows go straight to row files.
