package dev.genlock.history.file;

/** The names of a history's tables, and the content of their blocks. */
public final class Tables {
  private static final String LOG_PREFIX = "log-";

  /** Manifests as JSON, tagged with the hash code of their id. */
  public static final String MANIFESTS = "manifests";

  /** The table id of a removal whose key an erasure has taken out. */
  public static final int ERASED_REMOVAL_TABLE_ID = 0;

  private Tables() {}

  /** The logged reads of a deployment, each tagged with the hash code of its request id. */
  public static String getLogTable(String deployment) {
    return LOG_PREFIX + deployment;
  }

  public static boolean isLogTable(String table) {
    return table.startsWith(LOG_PREFIX);
  }

  /**
   * Returns the name of the table with the JSON baselines of {@code deployment}, the last of which
   * is current.
   */
  public static String getBaselineTable(String deployment) {
    return "baseline-" + deployment;
  }

  /**
   * Row blocks. The tag is the id of a {@link Segment} and the time that of the commit; or the tag
   * is the negated id, and the rows come from the segment's scan. An empty row is the removal of
   * the key's row.
   */
  public static String getRowTable(int sourceId) {
    return "rows-" + sourceId;
  }

  /**
   * Encoded {@link Segment}s. A later one replaces an earlier one with its id. A block with a
   * negated id is an {@link UndatedCommit} of that segment.
   */
  public static String getSegmentTable(int sourceId) {
    return "segments-" + sourceId;
  }

  /** {@link WatermarkSample}s, in the order of their times. */
  public static String getWatermarkTable(int sourceId) {
    return "watermarks-" + sourceId;
  }
}
