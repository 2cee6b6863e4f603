package dev.genlock.simulator;

/** The kinds of disturbance. Each seed draws its own weights, and leaves about half of them out. */
enum Fault {
  /** Kills a node or cuts its power, and restarts it. */
  CRASH,
  /** Stops a store node as a signal does, and restarts it. */
  PLANNED_STOP,
  /** Cuts the power of every store node, and sometimes of the registry nodes too. */
  TOTAL_POWER_LOSS,
  /** Restarts a store node with an older copy of its disk, or with an empty one. */
  BAD_DISK,
  /** Delays a store node's syncs. */
  DISK_STALL,
  /** Cuts the power of one node, or of all nodes, inside a write of a random kind. */
  TORN_WRITE,
  /** Fails a sync of one node, or of all nodes. Each runs on briefly, and then restarts. */
  FAILED_SYNC,
  /** Cuts a node off from some kinds of hosts, in one or both directions. */
  ISOLATION,
  /** Splits the nodes in two, with the registry leader in the minority. */
  PARTITION,
  /** Assigns every node and reader to one of three groups, and cuts some pairs of groups apart. */
  RANDOM_PARTITION,
  /** Kills, pauses or cuts off all registry nodes. */
  REGISTRY_OUTAGE,
  /** Cuts a store node off from the cluster together with a client, which keeps reading from it. */
  STRANDED_READER,
  /** Adds latency to what the other store nodes send to one of them. */
  SLOW_LINK,
  /** Cuts one direction between two hosts. */
  LINK_CUT,
  /** Loses, duplicates, delays and reorders frames and registry appends. */
  LOSSY_NETWORK,
  /** Closes connections. */
  CONNECTION_RESET,
  /** Stops a whole node or client, and in half of the cases its monotonic clock. */
  PROCESS_PAUSE,
  /** Stops one thread of a store node. */
  LOOP_PAUSE,
  /** Stops a thread or a process in the middle of a call. */
  SUSPENSION,
  /** Steps the wall clock of one host, the same throughout a run. */
  WALL_CLOCK_STEP,
  /** Fills a store node's memory up to the share that is reserved for streams. */
  MEMORY_PRESSURE,
  /** Fills all of a store node's memory. */
  MEMORY_EXHAUSTION,
  /** Elects a registry leader. */
  ELECTION,
  /** Starts another store node. */
  NODE_ADDITION,
  /** Drains a store node, or cancels that. */
  DRAIN,
  /** Gives shards random voters, caches and primaries, as a faulty placement planner would. */
  SHARD_MOVE,
  /** Replaces the shards of a keyspace by another number of them. */
  RESHARD,
  /** Cancels a reshard and starts another at once, often while a store node misses both changes. */
  RESHARD_RESTART
}
