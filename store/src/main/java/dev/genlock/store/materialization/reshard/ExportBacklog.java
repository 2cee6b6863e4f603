package dev.genlock.store.materialization.reshard;

/** The rows that all exporters of a node hold until the new shards have saved them. */
public final class ExportBacklog {
  private static final long MAX_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** Includes the rows of exporters that ended since the last tick. */
  public long byteCount;

  /** Scans leave three quarters to the forwarded writes, which cannot wait. */
  boolean allowsScans() {
    return byteCount < MAX_BYTES / 4;
  }

  boolean isFull() {
    return byteCount > MAX_BYTES;
  }
}
