# The erase command

**Problem.** The shards can remove the rows of hashed keys ([row-removal.md](row-removal.md)), and a node can purge its files
([archives-and-purges.md](archives-and-purges.md)). An operator needs one command that says when both are done, and that leaves the key nowhere else.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who hashes the keys | The registry leader, in the background, before the log | The client: it needs the hash key and every type of the entity, and each language would repeat the conversion. |
| The request's hash, by which a retry is recognized | SHA-256 of the request and the idempotency key | The plain hash is the same in every cluster for one key. An HMAC under the cluster's key differs between two attempts of the first erasure, which would then be a `CONFLICT`. |
| Source of the hash key | The event loop's generator, so that simulations repeat | `SecureRandom` would add nothing, because the key is stored beside the digests. |
| The erasure's time | Commit time plus 250 ms, and `EXECUTED` only 250 ms after that | With the commit time, a clock that leads dates a row after the erasure, and its replay is accepted. Adding the full 5 minutes would drop a returning customer's rows for as long. The margin is above the 200 ms within which registry clocks count as agreeing; it was not tuned. |
| Progress | The leader surveys all nodes, and commits one number, the purged epoch, after two consecutive complete surveys | Surveys alone: a node does not save its purged epoch, so any node that is down would make all past erasures look unfinished. One survey: a replica can move from a node that has not answered yet to one that has. |
| Erasures in a backup | A file of their own, exported after the rows | Inside the catalog, which is exported first, they would miss the erasures during the copy, and a newer backup could not supply them without decoding its catalog. |
| Epochs of imported erasures | Kept during a restore, and otherwise new | Always new: restored rows that were written within 6 minutes after their key's erasure carry its old epoch, and would be removed. Always kept: shards that are past that epoch would never sweep. |
| Total size | The catalog's heap quota, and 16 MiB so that an export is one reply | The first version had fixed limits of 1,000,000 keys and 100,000 records, about 57 MB of heap, which a node with 128 MiB cannot afford. |
| Causes of rejected Kafka records | The registry gets the position and the field | The cause quotes values, and the registry's log is never purged. Masking quoted text would miss values that parsers print without quotes. |

## Measurement

One run on a shared, busy machine (load average 42 on 32 cores). Three store nodes, a registry node, the gateway and the load generator shared 3 cores.
The workload was `dense.yaml` with its 600 sources, but 50,000 customers, 3,000 couriers, 1,500 restaurants and 300 zones (1.67M source rows in 24 shards),
100 deployments, 2,000 vectors/s and 1,000 written rows/s. One command erased 10,000 random keys of all four entities, about 280,000 source rows.

| Phase | Duration | Read p99 of each 5 s window |
|---|---|---|
| Before | 30 s | 2.4 to 4.5 ms |
| Until `erase` returned, with the start of the command's JVM | 11.4 s | 5.6, 7.2 and 4.7 ms |
| From then until `--wait` returned | 25.8 s | 2.3 to 3.4 ms |

No read failed. The sweep about doubles p99 on these shared cores. It hashes the key of every old row, so its time grows with the rows of the entity and not
with the erased keys; the full `dense.yaml` was not measured. The benchmark's checker knows no erasures, and reported the reads of erased keys as wrong.

With the full `dense.yaml` and its load on 32 cores, `bench --fault erase` raised read p99 to 3.2 to 4.0 ms for four windows of 10 s, against 1.5 to 2.6 ms afterwards, and no read failed. A timeout ended that one run
about 110 s after the command, before the purge had ended, so the purge of a large node is still unmeasured.

## Under faults

For 100 s, four callers wrote, erased, replayed and rewrote 120 keys at a time on 4 store and 3 registry nodes, during 4 kills of store nodes, 4 of registry nodes
and 2 reshards. After each of 192 erasures the rows were unreadable, the replay was superseded, a newer row was served and other keys were intact. After a final `--wait`,
a search of all directories found no erased key or value. The rows of a retired source, whose keyspace was collected, were gone after the next `--wait` too.

## After `shard recover`

A replica that was down during an erasure served the erased rows from its recovery until its sweep ended. The roster now records the epoch of a forced recovery, and a node
leaves the shard out of its serving view while it lacks an erasure from before that epoch. The read path is unchanged. Requiring every erasure of the image would have made all
shards unreadable during each sweep, and recording the required erasure's epoch would have blocked a shard for ever after `erasures drop`.

## Future rows

The erasure's time now also covers the stored rows; see [known-erased-future-row-returns](bugs/known-erased-future-row-returns.md).
