package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.record.Copyable;
import java.util.List;
import java.util.stream.Stream;

/**
 * One set of rows of a source generation: the rows of a {@code replace} load, which are dated up to
 * {@code asOfMicros}, and the written rows that are dated after it.
 *
 * <p>A source generation has one SERVED version and at most one that is staged. A rollback stages a
 * second table under the number of an ARCHIVED version, whose rows it copies.
 *
 * @param number names the version for users. One load has one number in all generations it feeds.
 * @param tableId unique among all table ids and never reused. A source generation's first version
 *     has the generation's id.
 * @param asOfMicros writes dated up to this time do not change the version
 * @param stateEpoch the epoch at which {@code state} began
 * @param freshAfterMicros while MERGING, the event time after which a served row counts as fresh
 * @param expiredBeforeMicros the archived rows that are dated before this are not restored: the
 *     writes that superseded them may have expired under a retention that has since been lengthened
 * @param removedVersions the versions that a rollback or a forced recovery removed, and the expired
 *     ones that were undone, which an outdated replica may still hold; not nested
 * @param sampleSize while it is staged, how many values of each column a shard samples for the
 *     value checks; 0 for no checks
 */
@Copyable
public record DataVersion(
    int number,
    int tableId,
    long asOfMicros,
    State state,
    long stateEpoch,
    long freshAfterMicros,
    long expiredBeforeMicros,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DataVersion> removedVersions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int sampleSize)
    implements DataVersionBuilder.With {

  public DataVersion {
    removedVersions = removedVersions == null ? List.of() : List.copyOf(removedVersions);
  }

  public DataVersion(
      int number,
      int tableId,
      long asOfMicros,
      State state,
      long stateEpoch,
      long freshAfterMicros,
      long expiredBeforeMicros) {
    this(
        number,
        tableId,
        asOfMicros,
        state,
        stateEpoch,
        freshAfterMicros,
        expiredBeforeMicros,
        List.of(),
        0);
  }

  public DataVersion(
      int number,
      int tableId,
      long asOfMicros,
      State state,
      long stateEpoch,
      long freshAfterMicros) {
    this(number, tableId, asOfMicros, state, stateEpoch, freshAfterMicros, Long.MIN_VALUE);
  }

  /**
   * The states in the order of their transitions. A rollback begins as MERGING. Removing a LOADING
   * or MERGING version from the image abandons it, and removing an ARCHIVED one deletes its rows.
   */
  public enum State {
    /** Receives the rows of its load, and every other write. */
    LOADING,
    /** Primaries add the written rows of the other versions, and count what a switch deletes. */
    MERGING,
    /** Sealed for good. Each shard switches to it by a log entry. */
    SWITCHING,
    /** Every shard serves it, unless it has switched to a SWITCHING one. */
    SERVED,
    /** Replaced, and kept on disk for a rollback. */
    ARCHIVED;

    public boolean isStaged() {
      return this == LOADING || this == MERGING || this == SWITCHING;
    }
  }

  /** Returns the version that a source generation has before its first {@code replace} load. */
  public static DataVersion createInitial(int sourceId) {
    return new DataVersion(0, sourceId, Long.MIN_VALUE, State.SERVED, 0, Long.MIN_VALUE);
  }

  /**
   * Returns whether a shard that has not switched to this sealed version lost the switch in its
   * forced recovery. A report from before the recovery can make a version SERVED after it.
   *
   * @param forcedRecoveryEpoch see {@link Roster}
   */
  public boolean mayPrecedeRecovery(long forcedRecoveryEpoch) {
    return forcedRecoveryEpoch > 0 && (state == State.SERVED || stateEpoch < forcedRecoveryEpoch);
  }

  public DataVersion withState(State newState, long newStateEpoch) {
    return with()
        .state(newState)
        .stateEpoch(newStateEpoch)
        .sampleSize(newState.isStaged() ? sampleSize : 0)
        .build();
  }

  public DataVersion withRowsExpiredBefore(long floorMicros) {
    return withExpiredBeforeMicros(Math.max(expiredBeforeMicros, floorMicros));
  }

  /**
   * Returns whether a switch to {@code next} returns to a state from before this version's load.
   */
  public boolean isUndoneBy(DataVersion next) {
    return number > next.number || asOfMicros > next.asOfMicros;
  }

  /** Returns the records that remain of this version and its {@code removedVersions}. */
  public List<DataVersion> listRecords() {
    return Stream.concat(removedVersions.stream(), Stream.of(withRemovedVersions(List.of())))
        .toList();
  }

  /** Raises the floors of {@code removedVersions}, but not that of this version. */
  DataVersion withRemovedRowsExpiredBefore(long floorMicros) {
    return withRemovedVersions(
        removedVersions.stream()
            .map(version -> version.withRowsExpiredBefore(floorMicros))
            .toList());
  }
}
