package dev.genlock.harness.history;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.DataCall.Correction;
import dev.genlock.harness.history.DataCall.Erase;
import dev.genlock.harness.history.KeyState.StoredRow;
import dev.genlock.harness.history.KeyState.Version;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.StateSearch.Action;
import dev.genlock.harness.history.StateSearch.Mismatch;
import dev.genlock.harness.history.StateSearch.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the calls on one key of one source generation, and defines what each may do to its
 * {@link KeyState}. Where the result depends on a node's clock, every possible one is allowed.
 */
final class KeyModel {
  private final History history;
  private final ValueOracle oracle;
  private final RetentionTimeline retention;
  private final List<Operation> erasures = new ArrayList<>();
  private final Map<Long, Operation> preparationsByNumber = new HashMap<>();
  private final Map<Integer, VersionTimeline.Switch> switchesByChangeId = new HashMap<>();
  private final Map<Integer, Integer> lastChangeIdsByVersion = new HashMap<>();
  private final List<SentRow> sentRows = new ArrayList<>();

  private final List<Action<KeyState>> actions = new ArrayList<>();

  /** A write or correction, and the earliest time of an erasure that covers its row. */
  private record SentRow(Operation operation, long erasableMicros) {}

  /** Whether a written row can be counted as superseded, and whether it can be left uncounted. */
  static final class WriteOutcomes {
    boolean canBeSuperseded;
    boolean canBeStored;
  }

  KeyModel(History history, ValueOracle oracle, RetentionTimeline retention) {
    this.history = history;
    this.oracle = oracle;
    this.retention = retention;
  }

  /** Returns the first call that cannot have had its result, or null. */
  @Nullable Mismatch<KeyState> findMismatch() {
    // An expiry only forces writes to be ignored that the retention's floor lets be ignored anyway.
    StateSearch.Dominance<KeyState> dominance =
        new StateSearch.Dominance<>(KeyState::clearExpiry, KeyState::expiredThroughMicros);
    return new StateSearch<>(KeyState.EMPTY, this::expireRows, dominance).findMismatch(actions);
  }

  /** Erasures succeed, do not overlap, and are added in order before all other calls. */
  void addErasure(Operation operation) {
    erasures.add(operation);
    int count = erasures.size();
    addAction(
        operation,
        null,
        (state, _) -> List.of(state.erase(count, ((Erase) operation.call()).timeMicros())));
  }

  /**
   * Adds the read of a successful preparation, whose position must exceed that of the served row.
   *
   * @param onServedRow receives every row that the read can have found
   */
  void addPreparation(Operation operation, Correction correction, Consumer<StoredRow> onServedRow) {
    preparationsByNumber.put(correction.number(), operation);
    StoredRow corrected = new StoredRow(correction);
    addAction(
        operation,
        null,
        (state, _) -> {
          StoredRow served = state.served();
          if (served == null) {
            return List.of(state);
          }
          onServedRow.accept(served);
          return corrected.isOrderedAfter(served) ? List.of(state) : List.of();
        });
  }

  /** Returns whether {@code row} would replace a row of a version that is newer than its read. */
  private boolean isOutdatedCorrection(KeyState state, StoredRow row) {
    Operation preparation = preparationsByNumber.get(row.correctionNumber());
    VersionTimeline.Switch change = switchesByChangeId.get(state.version().changeId());
    return preparation != null
        && change != null
        && row.orderMicros() <= state.version().asOfMicros()
        && getDeadlineNanos(preparation) < getStartNanos(change.operation());
  }

  /**
   * Returns whether a version that covers {@code correction} can have begun between its preparation
   * and the end of {@code attempt}.
   */
  boolean mayBeOutdated(Operation attempt, Correction correction) {
    Operation preparation = preparationsByNumber.get(correction.number());
    return preparation == null
        || switchesByChangeId.values().stream()
            .anyMatch(
                change ->
                    correction.orderMicros() <= change.version().asOfMicros()
                        && getStartNanos(preparation) <= getDeadlineNanos(change.operation())
                        && !history.isBefore(
                            attempt.completeNanos(), change.operation().invokeNanos()));
  }

  /** Adds a write or a correction. The result is complete after {@link #findMismatch}. */
  WriteOutcomes addWrite(Operation operation, StoredRow stored) {
    sentRows.add(new SentRow(operation, stored.getErasableMicros()));
    WriteOutcomes reportedOutcomes = new WriteOutcomes();
    boolean mayBeErased = mayBeErased(operation, stored);
    long lowestFloorMicros = retention.getLowestFloorMicros(operation.invokeNanos());
    long highestFloorMicros = retention.getHighestFloorMicros(operation.completeNanos());
    addAction(
        operation,
        findObsoleteNanos(operation, stored),
        (state, nowNanos) -> {
          if (isOutdatedCorrection(state, stored)) {
            return List.of();
          }
          // What a delayed copy meets is not reported to the writer.
          WriteOutcomes outcomes =
              nowNanos <= getDeadlineNanos(operation) ? reportedOutcomes : new WriteOutcomes();
          List<KeyState> results = new ArrayList<>();
          boolean mustIgnore =
              stored.orderMicros() < lowestFloorMicros
                  || stored.orderMicros() <= state.expiredThroughMicros()
                  || isErased(state, stored);
          if (mustIgnore || mayBeErased || stored.orderMicros() < highestFloorMicros) {
            results.add(state);
            outcomes.canBeSuperseded = true;
          }
          KeyState next = mustIgnore ? state : state.addWrite(stored);
          results.add(next);
          boolean isServed = next.served() != null && next.served().row().equals(stored.row());
          outcomes.canBeStored |= isServed;
          outcomes.canBeSuperseded |= !isServed;
          return results;
        });
    return reportedOutcomes;
  }

  /**
   * Returns an erasure that is dated before a row which was acknowledged before it began, or null.
   */
  @Nullable Operation findEarlyErasure() {
    return erasures.stream()
        .filter(
            erasure ->
                sentRows.stream()
                    .anyMatch(
                        sent ->
                            getDeadlineNanos(sent.operation) < getStartNanos(erasure)
                                && sent.erasableMicros > ((Erase) erasure.call()).timeMicros()))
        .findFirst()
        .orElse(null);
  }

  /** Adds a point at which rows can expire under a retention that has just been replaced. */
  void addRetentionChange(Operation change) {
    long nanos = RetentionTimeline.getPropagatedNanos(change);
    actions.add(new Action<>(change, nanos, nanos, null, (state, _) -> List.of(state)));
  }

  /** {@code fileRow} is the row that the load of the new version has for the key. */
  void addSwitch(VersionTimeline.Switch change, @Nullable RowWrite fileRow) {
    Operation operation = change.operation();
    Version version = change.version();
    switchesByChangeId.put(version.changeId(), change);
    lastChangeIdsByVersion.merge(version.number(), version.changeId(), Math::max);
    IntPredicate isRestoredLater =
        number -> lastChangeIdsByVersion.getOrDefault(number, 0) > version.changeId();
    long floorMicros = retention.getRemovalFloorMicros(operation.completeNanos());
    addAction(
        operation,
        null,
        (state, _) -> {
          if (state.version().changeId() >= version.changeId()) {
            return List.of(state);
          }
          KeyState next =
              state.switchVersion(
                  version,
                  fileRow == null || isErased(state, new StoredRow(fileRow)) ? null : fileRow,
                  isRestoredLater);
          // The version's own row may have expired while it was loaded, served or archived.
          StoredRow served = next.served();
          return served != null
                  && served.orderMicros() <= version.asOfMicros()
                  && served.orderMicros() < floorMicros
              ? List.of(next, next.expireOwnRow(served))
              : List.of(next);
        });
  }

  void addLookup(Operation operation, RowRead row) {
    addAction(operation, null, (state, _) -> isReturned(row, state) ? List.of(state) : List.of());
  }

  /** A scan must also return the tombstone that supersedes later replays. */
  void addScan(Operation operation, RowRead row) {
    addAction(
        operation,
        null,
        (state, _) -> {
          StoredRow served = state.served();
          boolean sameTime =
              served == null
                  || served.isErased()
                  || served.row().eventTimeMicros() == row.eventTimeMicros();
          return sameTime && isReturned(row, state) ? List.of(state) : List.of();
        });
  }

  private boolean isReturned(RowRead row, KeyState state) {
    StoredRow served = state.served();
    return served == null
        ? row.status() == FeatureStatus.NOT_FOUND
        : row.shows(served.row(), oracle);
  }

  private List<KeyState> expireRows(KeyState state, long nowNanos) {
    List<KeyState> results = new ArrayList<>(0);
    StoredRow served = state.served();
    if (served != null && served.orderMicros() < retention.getCurrentFloorMicros(nowNanos)) {
      results.add(state.expireThrough(served.orderMicros()));
    }
    if (mayDropWrittenRow(state, nowNanos)) {
      results.add(state.dropWrittenRow());
    }
    return results;
  }

  /** Returns whether the written row is only in an archive, which a merge may treat as expired. */
  private boolean mayDropWrittenRow(KeyState state, long nowNanos) {
    StoredRow written = state.written();
    return written != null
        && !state.servesWrittenRowIn(state.version())
        && written.orderMicros() < retention.getCurrentFloorMicros(nowNanos);
  }

  /** A shard ignores the writes that an erasure covers before it has removed the stored row. */
  private boolean mayBeErased(Operation write, StoredRow row) {
    return erasures.stream()
        .anyMatch(
            erasure ->
                !history.isBefore(write.completeNanos(), erasure.invokeNanos())
                    && row.getErasableMicros() <= ((Erase) erasure.call()).timeMicros());
  }

  private boolean isErased(KeyState state, StoredRow row) {
    for (int index = 0; index < state.erasureCount(); index++) {
      if (row.getErasableMicros() <= ((Erase) erasures.get(index).call()).timeMicros()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the time from which a superseded copy of a write stays superseded, or null if that is
   * its acknowledgement. The network can delay a retry, and an erasure makes room for it if the row
   * is dated after that.
   */
  private @Nullable Long findObsoleteNanos(Operation write, StoredRow row) {
    long latestNanos = (row.orderMicros() + history.getClusterTimeErrorMicros()) * 1000;
    OptionalLong lastRemovalNanos =
        erasures.stream()
            .filter(removal -> removal.invokeNanos() < latestNanos)
            .mapToLong(Operation::completeNanos)
            .filter(completeNanos -> !history.isBefore(completeNanos, write.invokeNanos()))
            .max();
    return write.succeeded() && lastRemovalNanos.isEmpty()
        ? null
        : Math.max(write.completeNanos(), lastRemovalNanos.orElse(0))
            + 2 * history.clockUncertaintyNanos();
  }

  private void addAction(Operation operation, @Nullable Long obsoleteNanos, Step<KeyState> step) {
    actions.add(
        new Action<>(
            operation, getStartNanos(operation), getDeadlineNanos(operation), obsoleteNanos, step));
  }

  private long getStartNanos(Operation operation) {
    return operation.invokeNanos() - history.clockUncertaintyNanos();
  }

  private long getDeadlineNanos(Operation operation) {
    return operation.succeeded()
        ? operation.completeNanos() + history.clockUncertaintyNanos()
        : Long.MAX_VALUE;
  }
}
