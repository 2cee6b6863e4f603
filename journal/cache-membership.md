# Caches on hundreds of nodes: images, joins and snapshots

## Problem

With 57 shards cached on 330 nodes, each of those rosters lists 330 readers and 327 target caches. A delta held whole rosters, so one failed node meant 1.6 MB for each store, about 500 MB from the registry leader. Clients received
57 lists of 330 names and searched them quadratically.

## Representation

| Option | Verdict |
|---|---|
| One set of caches per keyspace in the image, which a node enters when all primaries vouch for it | Not built. It replaces each shard's compare-and-set by a join across shards, which needs a new safety argument, and one recovering shard would block the others. |
| **Keep the rosters, and encode the changes per node** | Chosen. No rule of the protocol changes. |

`RosterDelta` inverts a change: each reader, departing reader, target cache and durable voter is listed once, with the shards that gain or lose it, and members with the same shards share that list. The consensus log holds
proposals and cache changes as differences too. A client receives each node's cached keyspaces, and the shards of a keyspace share one array of links.

I first meant to hide a cache from clients until it had every shard. The cold recovery of one shard would then have hidden all caches of the other 18, so partial caches are listed by shard.

A proposal that only adds caches waits up to 500 ms for the other shards that those nodes are joining. The first version always waited, which delayed single caches for nothing and failed `InFlightRowsTest`.

## Measured

The simulator ran the production classes for 330 idle stores: 660 shards of one keyspace, and 19 of each of three that are cached everywhere. Nodes were killed and restarted 8 s later. One run; bytes are for one store, summed over the
event. "Whole rosters" is what the same changes would have taken in the old encoding.

| Event | Epochs | Deltas | As whole rosters | First version: epochs, deltas |
|---|---:|---:|---:|---|
| One node fails | 2 | 2.1 kB | 1,597 kB | 2, 3.3 kB |
| It returns | 6 | 3.3 kB | 800 kB | 8, 5.4 kB |
| 16 nodes fail | 2 | 26 kB | 1,654 kB | 2, 48 kB |
| They return | 7 | 23 kB | 1,679 kB | 38, 73 kB |
| A zone of 110 fails | 3 | 174 kB | 2,855 kB | 3, 328 kB |
| It returns | 15 | 152 kB | 2,036 kB | 182, 448 kB |

The whole image has 370 kB, against 1,094 kB for its rosters alone before. Every event settled within about a second of the kill or the restart. The first version listed `durable` per shard, so that a zone's
loss needed a transfer in parts, and committed each registration and proposal as it came. The leader now batches those for 50 ms per 100 nodes. 1,000 stores were not simulated.

A profile of the first run showed three costs that grew with the square of the nodes or with their product with the shards:

| Cost | Share of all samples | Change |
|---|---:|---|
| A primary rebuilt its proposal at each acknowledgement while joiners waited, and compared readers pairwise | 26% | It returns early without a ready joiner, and compares sets |
| Each store collected the members of every cached shard for its relay groups | 21% | It skips a shard with the members of the one before |
| Applying deltas | 12% | None: about 0.4 ms for one that touches every cached shard, by estimate |

The registry's own share was under 5%. Its status poll now slows down beyond 10,000 replicas, to 5,000 reports a second.

## Snapshots

On 48 one-core machines, 45 caches of 350 MB took 150 s, because only the 7 primaries sent snapshots. That saturated them and their shards' writes. All primaries also served the same three nodes first, in the order of their ids.

| Option | Verdict |
|---|---|
| Primaries draw the next receiver at random | Built, and replaced before it was measured. It spreads the receivers but not the senders. |
| Caches from a keyspace's creation, filled by its load | A pin does this. It does not help a node that restarts, which has lost its caches. |
| The primary delegates each transfer to a reader | Not built. The primary would have to track transfers that it cannot see, and nothing would limit a receiver that 57 primaries choose at once. |
| **The joiner fetches from a random reader** | Chosen. Each side limits itself to two transfers, and the donors double with each generation. |

The primary only says that it will not send the missing entries, which it also does for a cache that lacks more than 64. A donor's copy is as good as the primary's: it has applied only decided entries, and a joiner is proposed only when it holds
all of those. The donor ends a transfer when its term changes or its own tables are erased.

On 48 machines, with a million entities, all caches were then complete after 46 s (one run; rows had become smaller in between, and the restaurants now fitted too).

The threshold of 64 applies only until the joiner's first acknowledgement. Otherwise a transfer that outlasts 64 entries would lead to the next one forever.
