# Replication: what the implementation decided

The roster rules were given (see `initial-design.md`). These are the points that they left open. None of the rejected options below was
built; they were rejected by the argument or counterexample given.

## Terms are not saved

Raft saves the term before it answers. Here only the registry issues terms, and a restarted process handles no peer message until it has
registered and received an image, which is at least as new as any that it acted on before. Saving the term would add a disk sync and
protect nothing: an old disk would bring back an old term anyway.

## Physical entries

An entry holds finished rows, not the request. Followers and caches then need no definitions and no CEL, a library upgrade cannot make
replicas differ, and replay is idempotent. The last property makes fuzzy checkpoints and snapshots correct: scan the live tables in
chunks, then replay from the index at which the scan began. The cost is log and network bytes for each generation's row.

## Source rows are in memory too

The primary compares each write with the current source row. The design kept source rows only in RocksDB, where a `get` ran at 0.13M/s per
thread, below the write target. Voters therefore keep source tables in memory, which about doubles their memory with one generation per
source. Caches do not.

## Catch-up reads the log from disk

Keeping a few MB of committed entries per shard in memory would cost hundreds of MB of heap, and a restart would still outlast it at
100,000 rows/s. Memory holds only uncommitted entries. Each entry records its predecessor's term, so the primary needs no index of terms.

## Three races found on paper

- **A delayed first snapshot chunk.** It could arrive after the joiner had become a reader, and erase it. The first idea was to address
  snapshots to an incarnation and replica id. The simpler rule covers more: a replica that holds the snapshot's (term, index) acknowledges
  it and erases nothing. Readers and intact durable members always hold it.
- **A joiner that drops its replica.** The target loses and regains a node, the node deletes and recreates its replica, and the primary,
  which skipped that image, proposes it on the strength of old acknowledgements. It would serve an empty shard as NOT_FOUND. Now an
  acknowledgement carries the roster version, the primary proposes only on one of the current version, and the compare-and-set fails
  after any later change.
- **A cache's entries reaching a voter.** Caches get entries without source rows. A primary that still takes a recreated voter for a cache
  would lose source rows silently. The entry now says that it is stripped, and a voter rejects it.

## Backfill completion is a row count

The design ends a backfill when its scan ends, and resumes from a saved position. A scan position means nothing on another replica,
because each table has its own hash seed. But every write keeps a started view current, so the view is complete exactly when it has as
many rows as its source. A new primary scans again and skips the rows that exist, and a bug in the scan cannot produce a partial READY.

## Waits are counted in ticks

A primary that resumes after a pause would see every follower as overdue and report them all. Counting 50 ms ticks, which a pause does
not advance, avoids that. It also blames nobody while its own disk is behind.

## A race that the paper review missed

Seeds 5407 and 31191 of the first 100,000 returned a stale row. The primary proposed a joiner once it held the entries from before the wait began.
That assumes that it also holds everything committed since, which is false if the joiner replaces its replica during the wait, as a cache does when it becomes a
voter. The new replica passed the old wait index while still two entries behind the commit index (44 against 46, and 32 against 34), and became a reader.
I had considered a replaced replica and concluded, wrongly, that the old wait index still held. The proposal now also requires the commit index (5746fd3).
3,000 seeds and 30 minutes on real machines had not hit it.
