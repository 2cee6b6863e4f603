package dev.genlock.registry.catalog.continuity;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a source generation relates to those that do not feed it.
 *
 * @param missedRows at most one record for each other generation
 * @param replacedRows likewise, those that a replace load has ended, which its rollback brings back
 * @param olderFloorMicros the event time after which it needs the rows of older generations too;
 *     {@link #NEVER} until a deployment can return to it
 * @param firstDeletionNumber the first data version whose replace load lacked keys which other
 *     generations may hold, or {@link #NEVER}
 * @param initialLoadMicros when its initial load was sealed, or {@link #NEVER}
 * @param backlogToken the token of the last session that may have written a backlog, or 0
 * @param requiredRounds the round whose deletes it needs, by the number of each generation with
 *     other entities
 */
public record ComparisonState(
    List<MissedRows> missedRows,
    List<MissedRows> replacedRows,
    long olderFloorMicros,
    long firstDeletionNumber,
    long initialLoadMicros,
    long backlogToken,
    Restatements restatements,
    SortedMap<Integer, Integer> requiredRounds) {
  public static final long NEVER = Long.MAX_VALUE;
  static final ComparisonState EMPTY =
      new ComparisonState(
          List.of(), List.of(), NEVER, NEVER, NEVER, 0, Restatements.NONE, new TreeMap<>());

  public @Nullable MissedRows findMissedRows(int generation) {
    return missedRows.stream()
        .filter(missed -> missed.generation() == generation)
        .findFirst()
        .orElse(null);
  }
}
