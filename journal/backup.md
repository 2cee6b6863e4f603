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
