# Bounding messages and the catalog

## Problem

500 views of a source with 1,000 described columns made an image of 76 MB, because each view held a copy of its source. A restarting store node needed it in one frame of at most 64 MiB, and the exception
stopped each registry leader in turn. Status replies, backfill reports, route updates, administrative replies and snapshots had no bound either.

## Transfer

| Option | Outcome |
|---|---|
| A larger frame | Moves the limit, and still encodes on the loop that grants leases |
| Parts that each decode alone | One source definition can have 16 MiB |
| The leader pushes parts | Needs flow control and retransmission for each node |
| Nodes fetch byte ranges of one encoded copy (chosen) | The leader keeps no state for a node. A grant waits behind at most 256 KiB. |

A node gets no lease while it fetches, because a lease on an older epoch would outlive the fence.

Simulator seeds with parts of 512 bytes, so that most deltas need a transfer, found a livelock in 4 of 60. After a lost grant the leader kept offering deltas from the epoch that it had sent,
because only a grant reset that epoch.

Ratis takes snapshots on the thread that applies entries, so moving the encoding off the event loop alone would still have stopped leases. `takeSnapshot` now starts a thread and returns no index until that
has finished; Ratis calls it again after each batch.

## The limit

The leader checks it before logging. In the state machine, a release that adds a field would measure another size and diverge.

Encoded bytes were my first measure. They miss most of the cost: a routed view is 3 bytes in CBOR and 32 in the heap, and compiled expressions dwarf their text. Measured with 8-byte references:

| Object | Heap |
|---|---:|
| `a*2.0` | 1,896 bytes |
| A conditional of 47 characters | 4,041 bytes |
| 1,600 additions, 3,279 characters | 1,528,296 bytes |
| A view of one column of a source with 2,000, before views shared the source's layout | 57,326 bytes |

So the size is a walk of the decoded records, plus 900 bytes for each operator. The constants for generations, table replicas and routes are estimates, checked only in total. Clusters were filled until `apply` was refused, and the live heap was read before and after:

| Catalog | Node | Estimated | Measured growth |
|---|---|---:|---:|
| 5,000 views of one column | Store | 30 MiB | 23 MiB |
| 5 sources with 4 MB of descriptions each | Registry | 31 MiB | 50 MiB |

The second probably includes the log entries that Ratis caches.

## Time on the registry's loop

Applying 9,999 unchanged views of a source with 1,900 columns took 5.6 s of CPU on the loop, longer than a lease, because each view compared its source again. Comparing each pair of sources once takes 0.2 s.
A source with 7.7 MB of text still takes 0.4 s. The leader decodes a restored catalog in the background, to measure it, and the state machine reuses that result.
The other registry nodes still decode it on their loops, which grant no lease.

## Manifests

A registry of 1 GiB admitted only 2,640 manifests of 500 features from 60 views. The guess was that they embed their sources, as their files do. They do not: 20 of each one's 24 KB
were its 60 bindings, at about 330 bytes each, which are equal in most manifests. Bindings are now interned, and counted once. Packing them would have made every
rollout and `gc` decompress the manifests of all routes.
