# One policy for shard counts and caches

## Problem

Three classes decided a keyspace's shard count, and the cache and reshard planners each asked the other. Every keyspace started with two shards per node, and a cached
one needs few, so the first reads of the reference workload started three reshards in a row, each with a write stall of 3.5 s, before the last cache could be added. Caches stopped at
48 nodes. Many keyspaces on small heaps could exhaust them, since nothing counted shards.

## Which count to start with

The size of a keyspace is unknown when it is created. Only the third option was built.

| Option | Verdict |
|---|---|
| Start spread, and shrink the small keyspaces together after the load | Nothing says that a load has ended. The first reads do, and they are the worst moment. |
| A size hint in the entity's definition | Users must tune it. A pin does the same later, and can be changed. |
| **Start compact, and spread only what is too large to cache** | Three of the four reference keyspaces never reshard. The fourth does so during its load, at a quarter of a node's memory. |
| Spread whichever keyspace is the largest as soon as it has 64 MiB | A cheaper copy, but the result depends on the order of the loads, and a wrong guess costs a second reshard. |

The largest keyspace is cached too while it is small. That saves its reshard, and balances the reads whatever the keys' skew. It costs each node that keyspace's writes, 30% more in the reference workload.
A cluster of up to 8 nodes is unchanged: its first shards already cover every node.

The compact count is the square root of the node count, because a relay group has that many members and each can then relay one shard. The count for writes went from 2,000 to 4,000 rows/s per shard, so that 40,000
courier rows/s on 48 nodes stay within twice the 7 initial shards. That figure is a choice, not a measurement.

`KeyspacePolicy` is a pure function of the loads. It returns the count that a keyspace should have now, how long that need must last, and the cache mode; it returns no caches for shards that are about to be
replaced, which was the planners' mutual dependency. Gone are the limit of 48 readers, the choice of hub nodes, the test whether hubs save messages, the list of qualified keyspaces and the rule that smaller keyspaces fill first.
Shrinking before caching stays, for clusters from 0.1.0 and for a keyspace that was the largest for a while.

## Hot shards: left alone

On 330 nodes the hottest customer key adds about half of a node's mean load to each of its three voters, by calculation. A fourth reader would make its own node worse than that, so a useful rule needs about nine.
The reference workload's hot set drifts by a key a second, while a cache takes seconds to add and stays for minutes, so the rule would only churn. Hot shards keep the old, conservative threshold.

## The reshard during the load was slow

The first run on 48 one-core machines took 115 s to spread the customers. An old primary scanned only while it had less than one chunk of 256 KiB undelivered. That chunk was split among 96 new shards, cost a frame
for each node, and waited for the slowest shard's round, which allows about 1 MB/s. The scan now runs ahead by up to 32 chunks, and the blocks grow by themselves while an import waits. In a later run the same reshard took 14 s, and the whole load 70 s; other changes came in between.

Two of 5,000 simulator seeds then failed for liveness: with tiny chunks, few new shards and relayed rounds, one import per pair of shards and round made a reshard take 40 s. Up to four are now in flight, within 12 chunks per new shard from all old ones together.

The old condition for the seal, a backlog of at most four chunks, could not hold under a running load with that window. It is now at most two undelivered blocks per new shard, which bounds the drain to two rounds.

## Heaps

A reshard or a cache is refused beyond one replica per MiB of the smallest store heap, and the catalog's quota counts each voter. My first version refused new keyspaces in the state machine. That would have made
the replay of the log depend on a constant that a later release may change, so the check moved to the quota, which runs before a command is logged.

## Still open

Two other seeds of those 5,000 failed because an erasure's sweep scanned as little in a relayed round as in one of 8 ms; its budget now scales with the round. With both changes the four seeds pass on their build.
Of 500 new seeds, two still missed the same limit of 30 s. Each had a keyspace in one shard, batches of 64 or 256 bytes and a forced delay of 63 or 150 ms per commit; merges, sweeps and a reshard all advanced, but too slowly.
Entry budgets follow the planned round and not the measured interval between commits, and those of merges follow neither.
