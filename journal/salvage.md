# Recovery after losing a majority of registry disks

## Problem

With two of three registry disks gone, no leader can be elected, and a new registry has a new cluster id, which the stores refuse. Every row was intact and unreachable.
Whatever catalog remains may be behind the stores: a follower by milliseconds, a node that was down by hours, a backup by days.

## Options

| Option | Result |
|---|---|
| Force a one-voter group from the last disk, as etcd does | Its rosters may name replicas that were deleted, and terms and incarnations that were issued again; a missed reshard routes keys to shards that no longer exist, and stores delete the shards that an image lacks. One wrong step destroys the only copy. Rejected. |
| Merge all replicas of all shards offline, since writes commute | Needs no rosters, but an outdated replica returns erased rows and replaced data versions, and a missing directory goes unnoticed. Rejected. |
| Infer the current shards from the keys' hashes | Cannot tell a half-copied new shard from a complete one. Rejected. |
| Stores save their layout; an offline command writes an ordinary backup | Chosen. The old directories stay usable, and the restore already provides a new cluster id, higher epochs, fenced writers, gaps and recomputed views. |

The cost is downtime for a copy and a restore, and one small file per store that is rewritten at most once a second.

## Details

- The first plan replayed the whole log of the last disk. A deposed leader's uncommitted `apply` can hold the same table id as the different one that the majority
  committed, and the stores' rows would then be decoded under the wrong schema. The registry's `bounds` now also records the commit index, and only that prefix is replayed.
- The layout is saved in the background. Saving it before each image takes effect would put a sync on the path of every lease. The delay is below the fence time, so
  a layout that is one change behind still names shards that exist; if it does not, too few replicas are found and the command refuses.
- Views and deployments are left out of the layout. They are most of an image, and their manifests and histories are only in the registry.
