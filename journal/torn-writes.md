# Torn writes and failed syncs

## Problem

Ratis 3.2.2 fills a new segment with zeros and writes entries over them. Its reader forgives an incomplete last entry only when the
file ends inside it (`SegmentedRaftLogReader.readEntry` catches `EOFException`). In preallocated space the entry fails its checksum, or
`verifyTerminator` finds a later sector behind a zero. We classed both as damage. All voters write the same entry at the same moment, so one
power loss made all of them quarantine their data, and the registry stayed down.

Reading the source showed the opposite fault too: a file cut short inside acknowledged entries loaded silently as a shorter log.

## Options

| Option | Result |
|---|---|
| `CorruptionPolicy.WARN_AND_RETURN` | Reads any damage as a shorter log. Rejected. |
| Cut when only zeros follow the bad entry | Cannot tell a damaged last acknowledged entry from a torn one, and refuses a write whose later sector arrived first. Rejected. |
| No preallocation | Ratis still extends the file with zeros for each write (`actualPreallocateSize`). Rejected. |
| Cut anything, and rely on the restart gate | Safe for one node of three, not for a group of one or for equal damage on several. Rejected. |
| Record the commit index | A follower learns it one message after it acknowledged the entry. Rejected. |
| Record the number of acknowledged entries | Chosen. It is the store's `bounds` file, so the class moved to `protocol`. |

The count is written before a follower's reply and before the leader applies an entry, and synced in the background: a second sync on the
commit path would delay every lease. Unlike the store's position it can fall, because a new leader truncates a follower's log. `DataApi.truncate`
runs before the files change, so the lower value is synced there.

## Other files

| Found in Ratis's source | Change |
|---|---|
| An installed snapshot replaces the old one and the log is purged before anything syncs it | The last chunk is passed on as two requests, data and end mark, with a sync between them. |
| A crash between the two renames of the snapshot directory leaves none | Recovery renames the old one back. |
| A crash between truncating and renaming a closed segment leaves a wrong name | Recovery renames it. |
| A failure to save `raft-meta` is logged, and a candidate then never starts another election | The saved term is compared with the current one, and the node restarts. Ratis offers no callback, and its election does not hold the server's lock. |
| A failure to save `raft-meta.conf` is only logged | The file is read back, and the node restarts. |

Our own: a crash between the two moves of a quarantine left a directory that refused to start, and an interrupted `cluster up --secure` left
incomplete credentials that counted as complete.

## Failed syncs

Linux marks the pages of a failed sync clean. A restarted node reads them from the cache, syncs successfully, and has a hole on disk.

| Option | Result |
|---|---|
| Cut the log at `bounds` | After a power loss `bounds` understates by up to 100 ms of acknowledged entries. Rejected. |
| Remember the failure in a file | The disk is failing, and the process may be killed first. Rejected. |
| Rewrite everything beyond `bounds` at every start | Chosen. It needs no knowledge of why the node restarts. |

The store writes back the records that it has just verified, not a second read, which could come from the disk after an eviction. The registry
rewrites its last segment, which is small, before it verifies it. `LogBounds.sync` had a related fault: a failure on the background thread consumed the
dirty flag, so the thread that deletes segments saw success.

## Checks

`genlock verify` injects these faults through a preloaded library, so the product has no switch. A hole left by a failed sync would only make the node
quarantine itself later and recover, which no history shows; the library therefore tracks the bytes of the failed sync, and the run fails unless they are written again.

| Build | Fault | Result |
|---|---|---|
| Without the cut | `tear_all_writes` | All three registry nodes quarantined their data; no recovery in 120 s |
| Without the rewrite | `fail_store_sync`, `fail_registry_sync` | Each run fails: the data was not written again |
| With both | The six faults and six older ones, during reshards, for 12 minutes | 924,458 calls, no violation, every round recovered |
