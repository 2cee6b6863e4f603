# Store nodes deleted their rows for an older copy of the registry

**Found by** an independent tester of store nodes and their disks.

**How it showed.** A registry of one node was started from a copy that preceded a reshard. The store nodes deleted the new shards, and all rows were `NOT_FOUND`.

**Cause.** Only a running process compared its epoch with the registry's. A restarted one followed any image of its cluster.

**Fix.** Epochs alone do not suffice: the copy raises its epoch with each failure and registration, and so passes the store node's within a few restarts. Each leader therefore starts a *timeline* with a random id, and the registry keeps the first epoch of the last 1,024. Grants name the timeline. A store node saves its newest timeline and epoch in `data/registry-position`, and sends them with each lease request. Behind the lease's barrier, the leader rejects a position that its history lacks. The node exits without an image, and names `salvage`.

**Test.** `OldRegistryCopyEndToEndTest` and `TimelinesTest`.

**Cost.** A small synced file for each epoch, off the protocol loop. A copy is refused even if it has missed only an election of a shard's primary, because it would issue terms again. Below cluster version 3 the [history](old-registry-copy-wipes-stores-before-upgrade.md) takes the place of timelines. The position is saved concurrently with the image's use, so a crash within that one sync leaves the previous one.

## Every place where a store node deletes data

| Place | Evidence that it needs |
|---|---|
| `ReplicaSet` removes or demotes a replica; tables of retired sources and versions are dropped | An image of the same cluster, of this node's history, under [this disk's id](changed-address-wipes-store.md) |
| A snapshot replaces a log | A primary of the current term has committed entries that the log lacks |
| A log is discarded after a [forced recovery](recover-divergence.md) | The operator's command, and a new primary |
| Segments and checkpoints | A durable checkpoint has replaced them |
| `data` is moved to a quarantine | [Saved data](deleted-spare-quarantines-data.md) is missing or fails its checksum |
| A purge deletes a quarantine | Every replica on the new disk has applied an erasure, so each has been rebuilt |
