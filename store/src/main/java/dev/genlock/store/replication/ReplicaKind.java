package dev.genlock.store.replication;

/** Where a replica keeps its log. */
enum ReplicaKind {
  /** Acknowledges an entry when it is on disk. */
  VOTER,

  /** Has no disk, and acknowledges an entry when it is in memory. */
  CACHE
}
