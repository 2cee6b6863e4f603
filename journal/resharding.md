# Resharding

## Problem

A keyspace created on 3 nodes has 6 shards and cannot use more than 18 nodes. One created on 300 nodes has 600 shards even if it holds
1,000 zones, which makes it costly to cache. Its size is not known when it is created.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Always 128 or more shards | At 100,000 rows/s over 4 keyspaces, entries would hold about one row each, and 600 views would make 150,000 tiny tables. |
| A size hint in the definition | Users would have to tune it, and could not change it later. |
| Split a shard in place through its log | Tables have no delete, so each replica would rebuild every table while serving. The child's roster must also be frozen against failures during the split. It cannot merge. |
| Copy source rows to a whole new set of shards | Chosen. |

Writes commute, so the copy is just more writes: an old primary scans its source tables and forwards what it commits, and the new primaries
compute the view rows as usual. It needs no new log entry and no saved state, and a new primary starts again. Growing and shrinking are the
same operation.

The first sketch checked the old primary's term when switching. That is unnecessary: the seal is in the image, any later primary has an
image at least as new and refuses writes, and the switch commits only if that same seal still stands.

## Cost

The keyspace needs twice its memory during the copy. Its writes wait for one fence time after the switch, because old readers may answer
under an older lease until then. The thresholds (over 2x too few shards, or 4x too many for a day) keep that rare; doubling
a cluster only moves replicas.

The first policy shrank after 60 s of stable size. On a large cluster that would shrink a small keyspace between its load and its first
traffic, and grow it again under that traffic, so the delay became a day and the read rate counts too.
