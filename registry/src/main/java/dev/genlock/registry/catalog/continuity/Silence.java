package dev.genlock.registry.catalog.continuity;

/**
 * A period in which an input proved no progress, and that no positions account for.
 *
 * @param snapshotMicros the date of the last current snapshot when the period ended, or {@code
 *     NONE}. No later load changes it.
 */
public record Silence(long startMicros, long endMicros, long snapshotMicros) {
  /**
   * Returns the gap of a silence that exceeds {@code maxLagMicros}. If a snapshot has shortened it
   * to at most that, the gap ends by {@code servedSnapshotMicros}, so only an older snapshot shows
   * it. That also holds after the input is removed.
   */
  Gap toGap(long servedSnapshotMicros, long maxLagMicros, String reason) {
    long missingSinceMicros = Math.max(startMicros, Math.min(snapshotMicros, servedSnapshotMicros));
    return endMicros - missingSinceMicros > maxLagMicros
        ? new Gap(missingSinceMicros, endMicros, reason)
        : new Gap(startMicros, endMicros - maxLagMicros, reason);
  }
}
