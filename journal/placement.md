# Placing voters and caches

## Problem

A vector has keys in about four keyspaces, and each node that it touches costs a message. Placement must also rebuild lost replicas
with little copying, and run on the leader's event loop for 600 nodes.

## Voters

Fixed groups of three nodes were worked through on paper and dropped. When one node of 600 dies, its group dissolves and every shard
in it needs three new copies instead of one. The planner instead picks nodes greedily by zone, then by load in the keyspace, then
by the number of shards that they already share. Disjoint groups emerge when the node count allows it, and a failure moves only the
lost replicas.

| Nodes in 3 zones, 4 keyspaces | Distinct replica sets |
|---|---|
| 6 | 2 |
| 24 | 8 |
| 600 | 200 |
| 601 | 875 |

Measured for 600 and 601 nodes (4,800 rosters), in a short-lived JVM on a shared 32-core machine:

| | |
|---|---|
| Creating four keyspaces | 370 to 496 ms |
| One planning pass, which runs every 2.4 s at this size | 48 to 196 ms |
| Applying one node failure | 66 to 161 ms; the delta has 8.8 kB |
| The whole image | 1.8 MB |

## Caches

- Putting all small keyspaces on a subset of hub nodes gives two messages per vector and fewer copies of each write. It was not
  built at first: clients pick the smallest cover, so the hubs would take half of all messages.
- Caching them on every node gives one message and even load. It costs one in-memory copy of each write per node, and any failure
  stalls their writes for the fence time. It is limited to 48 nodes.
- That made a 49th node raise the messages per vector from one to four, so hubs were built after all, for larger clusters only. By calculation, 48
  hubs that each see a 48th of the vectors beat one message per keyspace up to 48 nodes per keyspace. This was tested with scripted nodes, and not measured.
- A pure comparison of saved messages with added writes would add the caches only as the read rate climbs, which is the worst time
  to copy. So a write rate that costs a node little is accepted at any real read rate.

The constants (a message costs 12 row applications; 50,000 rows/s is cheap) are estimates, not measurements.
