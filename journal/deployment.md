# Restarts and readiness

All runs were on a shared machine with a load average of 55 to 140, so the times are upper bounds.

## What a rolling restart lost

`RollingRestartEndToEndTest` restarts the registry leader, three store nodes, the history node and the gateway, while Java and HTTP callers read with request ids.

| | Before, one run | After, three runs |
|---|---|---|
| Failed Java reads, lost writes | 0 | 0 |
| HTTP reads refused on an open connection | 1, the only connection's | 0 |
| Lost logged reads | 231 of 35,278 | 0, and none twice |

The code had three ways to lose a record, which were not measured apart. A store node exited with its queue. A client dropped a batch that no node accepted. A gateway closed its sockets before its last batch.

| Option for a store node's queue | Verdict |
|---|---|
| Write it to disk | Rejected. An erasure would have to reach that file. |
| Forward it to a peer | Rejected. What the history node has already fetched would arrive twice. |
| Refuse records, and wait until the history node has published them | Written first. Each stop would wait for the 2 s flush, and `cluster down` for the timeout. |
| Refuse records, and wait until it has collected them | Chosen. The history node flushes on SIGTERM, so only its crash loses them. Store nodes stopped in 0.5 to 1.0 s. |

A client repeats a record only after a node's own refusal. It cannot tell whether a closed connection delivered one, so it counts that one as dropped.

A registry leader does not hand over. After SIGTERM the longest `GET /v1/cluster` took 1.3, 1.6 and 1.9 s, and none failed.
Ratis can transfer leadership, but that starts an election on the chosen follower, and its interplay with the restart gate is unexamined.

## Readiness

A store node's `/health` means that it has a lease. After a restart with an empty disk and 3 million rows, it passed while 6 and, in a second run, 3 of 6 shards were under-replicated.
`/replicated` passed 0.33 and 0.10 s later, with none. With the test's few rows the two do not differ.
A cluster-wide condition was rejected, because one failed node would make all of them unready.
