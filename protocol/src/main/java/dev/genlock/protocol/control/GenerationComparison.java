package dev.genlock.protocol.control;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the primaries of a keyspace whether the source generation {@code target} misses a key of
 * {@code other}. The answer depends only on these components and the stored rows, so a primary
 * caches it under this record.
 *
 * @param maxStalenessMicros the longest {@code max_staleness} of the views of {@code target}, or
 *     {@code Long.MAX_VALUE}. A key whose rows are both older is not missed.
 * @param declaredUntilMicros the time up to which an operator has declared {@code target} complete
 * @param declaredOffsets by partition tag, the first record of {@code other} that follows that
 *     declaration
 * @param exemptUntilMicros the time up to which a key that only one generation holds is not missed.
 *     Of an event source, it exempts only the deletes of the snapshot of {@code other}.
 * @param historyUntilMicros null unless the snapshot of {@code other} is exempt. Then it may hold
 *     additional keys that are dated up to this time.
 * @param mayLackKeys whether that exempt snapshot may also lack keys of {@code target}
 * @param originMicros the event time from which {@code target} claims to have every event
 */
public record GenerationComparison(
    int keyspaceId,
    Generation target,
    Generation other,
    long maxStalenessMicros,
    long declaredUntilMicros,
    Map<Integer, Long> declaredOffsets,
    long exemptUntilMicros,
    @Nullable Long historyUntilMicros,
    boolean mayLackKeys,
    long originMicros) {

  /**
   * A source generation and its served data version.
   *
   * @param asOfMicros the time up to which that version decides every key, or {@code
   *     Long.MIN_VALUE}
   */
  public record Generation(int sourceId, int versionId, long asOfMicros) {}

  /**
   * A change of the generation {@code otherId} that the target has not received.
   *
   * @param timeMicros the event time of the row or delete, or the as-of time of its snapshot
   * @param isOverdue false while the delays of earlier rows suggest that it arrives within the
   *     default timeout of a rollout. Only a status relies on this.
   */
  public record MissedRow(int otherId, long timeMicros, boolean isOverdue) {}

  /**
   * The state of all requested comparisons of one target.
   *
   * @param matchedUntilMicros the target has every row that the others had when the status request
   *     with this {@code sentMicros} arrived
   * @param isScanning true while some stored keys have not been compared
   * @param missedRow one of the missed rows, overdue if any is, or null
   */
  public record Result(long matchedUntilMicros, boolean isScanning, @Nullable MissedRow missedRow) {
    public static final Result MATCHED = new Result(Long.MAX_VALUE, false, null);

    /** Combines the results of two comparisons or nodes. */
    public Result merge(Result other) {
      boolean keepsRow = other.missedRow == null || (missedRow != null && missedRow.isOverdue);
      return new Result(
          Math.min(matchedUntilMicros, other.matchedUntilMicros),
          isScanning || other.isScanning,
          keepsRow ? missedRow : other.missedRow);
    }
  }
}
