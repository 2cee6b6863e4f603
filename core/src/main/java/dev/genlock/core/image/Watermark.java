package dev.genlock.core.image;

/**
 * The period in which one data version of a grouping has every event. It is a statement about the
 * past, so a node that loses the registry keeps its last one, and its aggregates become STALE.
 *
 * @param tableId that of the {@link DataVersion}
 * @param completeSinceMicros a window that starts before this is INCOMPLETE; {@code Long.MIN_VALUE}
 *     admits a lifetime window
 * @param watermarkMicros the time from which the staleness of the aggregates is measured
 */
public record Watermark(int tableId, long completeSinceMicros, long watermarkMicros) {
  /** Returns the watermark of a table of which nothing is known. */
  public static Watermark createUnknown(int tableId) {
    return new Watermark(tableId, Long.MAX_VALUE, 0);
  }
}
