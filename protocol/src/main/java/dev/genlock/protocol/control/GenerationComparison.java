package dev.genlock.protocol.control;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Asks the primaries whether a source generation holds every row of other generations with the same
 * keys. A request has one for each generation in {@code otherIds} too. From cluster version 3 on,
 * it replaces {@link SourceComparison}, whose tolerance applies. Times are event times unless
 * stated.
 *
 * @param replacedMicros the time up to which a replace load has decided this generation's rows
 * @param expiredMicros the time before which its rows may have expired
 * @param olderFloorMicros the time up to which it needs no rows of generations with lower ids
 * @param missedFromMicros the oldest row that it is known to have missed, or {@code
 *     Long.MAX_VALUE}. Its own deletes and corrections do not replace the rows from that time on.
 * @param historyMicros the time up to which it may hold keys that older generations never had
 * @param deletionMicros the time at which a replace load has deleted the keys that it does not
 *     hold, or {@code Long.MIN_VALUE}
 * @param loadNumber the number of its served data version, which orders the loads of the source
 * @param initialLoadMicros the cluster time of its initial load's seal, or {@code Long.MAX_VALUE}.
 *     {@code historyMicros} applies only to the rows that were created by then.
 * @param receivesHistory whether its initial load, first snapshot or a backlog may still add such
 *     keys
 * @param backlogToken the token of the last session that opened with {@code receivesHistory}, or 0.
 *     It shows a backlog that began, and may have ended, between two requests.
 */
public record GenerationComparison(
    int sourceId,
    List<Integer> otherIds,
    long replacedMicros,
    long expiredMicros,
    long olderFloorMicros,
    long missedFromMicros,
    long historyMicros,
    long deletionMicros,
    int loadNumber,
    long initialLoadMicros,
    boolean receivesHistory,
    long backlogToken) {

  /**
   * The rows of one other generation that have been missed for longer than the tolerance.
   *
   * @param oldestMicros no missed row is older, or {@code Long.MAX_VALUE} if there is none
   * @param newestMicros no missed row is newer, or {@code Long.MIN_VALUE} if there is none
   * @param lackedMicros no row that is missed or in flight is newer
   * @param matchedMicros the newest row that the generation holds for a key of the other one
   * @param complete whether every row that is not in flight has been compared
   */
  public record Difference(
      int otherId,
      long oldestMicros,
      long newestMicros,
      long lackedMicros,
      long matchedMicros,
      boolean complete) {
    public boolean hasMissedRows() {
      return newestMicros != Long.MIN_VALUE;
    }

    private Difference merge(Difference other) {
      return new Difference(
          otherId,
          Math.min(oldestMicros, other.oldestMicros),
          Math.max(newestMicros, other.newestMicros),
          Math.max(lackedMicros, other.lackedMicros),
          Math.max(matchedMicros, other.matchedMicros),
          complete && other.complete);
    }
  }

  /**
   * The state of the comparisons in one or more shards.
   *
   * @param differences one for each of {@code otherIds}
   * @param inFlightSinceMicros the earliest cluster time at which a row was found that may still be
   *     in flight, or {@code Long.MAX_VALUE}
   */
  public record Result(List<Difference> differences, long inFlightSinceMicros) {
    public static final Result EMPTY = new Result(List.of(), Long.MAX_VALUE);

    /** Combines the differences of several shards. */
    public static Result of(Stream<Difference> differences, long inFlightSinceMicros) {
      Map<Integer, Difference> merged = new TreeMap<>();
      differences.forEach(
          difference -> merged.merge(difference.otherId, difference, Difference::merge));
      return new Result(List.copyOf(merged.values()), inFlightSinceMicros);
    }

    /** Combines the results of two sets of shards. */
    public Result merge(Result other) {
      return of(
          Stream.concat(differences.stream(), other.differences.stream()),
          Math.min(inFlightSinceMicros, other.inFlightSinceMicros));
    }

    public boolean hasMissedRows() {
      return differences.stream().anyMatch(Difference::hasMissedRows);
    }

    public boolean isComplete() {
      return differences.stream().allMatch(Difference::complete);
    }
  }
}
