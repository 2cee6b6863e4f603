package dev.genlock.store.disk;

/**
 * What a node's disk has no space for. Each level includes the earlier ones. The ordinals are part
 * of the peer protocol.
 */
public enum DiskPressure {
  NONE(""),
  BACKGROUND_WORK("loads, backfills and reshards"),
  LARGE_SOURCE_GROWTH("the growth of large sources"),
  GROWTH("the growth of any source"),

  /** Unlike the others, this level usually ends with the next checkpoints or a failover. */
  WRITES("writes");

  /** Completes "has no space for". */
  final String refusedWork;

  DiskPressure(String refusedWork) {
    this.refusedWork = refusedWork;
  }

  public boolean includes(DiskPressure other) {
    return compareTo(other) >= 0;
  }
}
