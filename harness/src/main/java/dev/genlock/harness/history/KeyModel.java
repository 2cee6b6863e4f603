package dev.genlock.harness.history;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.DataCall.Correction;
import dev.genlock.harness.history.DataCall.Erase;
import dev.genlock.harness.history.DataCall.Replace;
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
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the calls on one key of one source generation, and defines what each may do to its
 * {@link KeyState}. Where the result depends on a node's clock, every possible one is allowed.
 */
final class KeyModel {
  /** How long a failed correction may wait for the expiry of a newer one, and then take effect. */
  private static final long MAX_CORRECTION_DELAY_NANOS = 60_000_000_000L;

  private final History history;
  private final ValueOracle oracle;
  private final RetentionTimeline retention;
  private final List<Operation> erasures = new ArrayList<>();
  private final Map<Long, Operation> correctionsByNumber = new HashMap<>();
  private final Map<Integer, Integer> lastChangeIdsByVersion = new HashMap<>();
  private final List<SentRow> sentRows = new ArrayList<>();
  private final List<VersionTimeline.Switch> switches = new ArrayList<>();
  private final List<Action<KeyState>> actions = new ArrayList<>();

  /** The event time of a write or correction. */
  private record SentRow(Operation operation, long eventTimeMicros) {}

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
    return new StateSearch<>(KeyState.EMPTY, this::expireRows).findMismatch(actions);
  }

  /** Erasures succeed, do not overlap, and are added in order before all other calls. */
  void addErasure(Operation operation) {
    erasures.add(operation);
    int count = erasures.size();
    addAction(operation, null, (state, _) -> List.of(state.erase(count)));
  }

  /** Corrections are added before the writes. */
  void addCorrection(Operation operation, Correction correction) {
    correctionsByNumber.put(correction.number(), operation);
    RowWrite row = correction.row();
    sentRows.add(new SentRow(operation, row.eventTimeMicros()));
    boolean overlapsErasure =
        erasures.stream()
            .anyMatch(
                erasure ->
                    getStartNanos(erasure) <= getDeadlineNanos(operation)
                        && getStartNanos(operation) <= getDeadlineNanos(erasure));
    long highestFloorMicros = retention.getHighestFloorMicros(operation.completeNanos());
    addAction(
        operation,
        operation.succeeded() ? null : operation.completeNanos() + MAX_CORRECTION_DELAY_NANOS,
        (state, _) -> {
          if (state.correctionNumber() >= correction.number() || isErased(state, row)) {
            return List.of(state);
          }
          KeyState corrected = state.addCorrection(row, correction.number());
          boolean mayBeIgnored =
              Objects.requireNonNull(corrected.served()).orderMicros() < highestFloorMicros
                  || overlapsErasure;
          return mayBeIgnored ? List.of(state, corrected) : List.of(corrected);
        });
  }

  /** The result is complete after {@link #findMismatch}. */
  WriteOutcomes addWrite(Operation operation, RowWrite row) {
    sentRows.add(new SentRow(operation, row.eventTimeMicros()));
    WriteOutcomes reportedOutcomes = new WriteOutcomes();
    boolean mayBeErased = mayBeErased(operation, row);
    long lowestFloorMicros = retention.getLowestFloorMicros(operation.invokeNanos());
    long highestFloorMicros = retention.getHighestFloorMicros(operation.completeNanos());
    addAction(
        operation,
        findObsoleteNanos(operation, row),
        (state, nowNanos) -> {
          // What a delayed copy meets is not reported to the writer.
          WriteOutcomes outcomes =
              nowNanos <= getDeadlineNanos(operation) ? reportedOutcomes : new WriteOutcomes();
          List<KeyState> results = new ArrayList<>();
          for (StoredRow stored : listPositions(state, row)) {
            boolean mustIgnore =
                stored.orderMicros() < lowestFloorMicros
                    || stored.orderMicros() <= state.expiredThroughMicros()
                    || isErased(state, row);
            if (mustIgnore || mayBeErased || stored.orderMicros() < highestFloorMicros) {
              results.add(state);
              outcomes.canBeSuperseded = true;
            }
            KeyState next = mustIgnore ? state : state.addWrite(stored);
            results.add(next);
            boolean isServed = next.served() != null && next.served().row().equals(row);
            outcomes.canBeStored |= isServed;
            outcomes.canBeSuperseded |= !isServed;
          }
          return results;
        });
    return reportedOutcomes;
  }

  /**
   * Returns the positions that a written row can get. If a correction replaced a row from the
   * future, the rows that are dated between the correction and that row share its position, unless
   * they may be replays.
   */
  private List<StoredRow> listPositions(KeyState state, RowWrite row) {
    StoredRow own = new StoredRow(row);
    StoredRow served = state.served();
    if (served == null
        || served.correctionNumber() == 0
        || row.eventTimeMicros() >= served.orderMicros()) {
      return List.of(own);
    }
    Operation correction =
        Objects.requireNonNull(correctionsByNumber.get(served.correctionNumber()));
    StoredRow shared = new StoredRow(row, served.orderMicros(), served.correctionNumber());
    long errorMicros = history.getClusterTimeErrorMicros();
    if (row.eventTimeMicros() <= correction.invokeNanos() / 1000 - errorMicros
        || isSavedBefore(row, correction)) {
      return List.of(own);
    }
    return row.eventTimeMicros() > getDeadlineNanos(correction) / 1000 + errorMicros
            && !mayResembleReplay(row, correction)
        ? List.of(shared)
        : List.of(own, shared);
  }

  /** Returns whether a write with the row's event time preceded the correction, and no erasure. */
  private boolean isSavedBefore(RowWrite row, Operation correction) {
    return sentRows.stream()
        .filter(sent -> sent.eventTimeMicros == row.eventTimeMicros())
        .map(SentRow::operation)
        .anyMatch(
            write ->
                write.call() instanceof DataCall.Push
                    && getDeadlineNanos(write) < getStartNanos(correction)
                    && erasures.stream()
                        .noneMatch(
                            erasure ->
                                getStartNanos(write) <= getDeadlineNanos(erasure)
                                    && getStartNanos(erasure) <= getDeadlineNanos(correction)));
  }

  /**
   * The store knows only the range of a key's future rows. Returns whether that can include the
   * row: before the correction, a later row met one that is not later and was dated in the future,
   * another correction, or a data version that was dated in the future.
   */
  private boolean mayResembleReplay(RowWrite row, Operation correction) {
    List<SentRow> earlierRows =
        sentRows.stream()
            .filter(sent -> !sent.operation.equals(correction))
            .filter(sent -> getStartNanos(sent.operation) <= getDeadlineNanos(correction))
            .toList();
    long firstArrivalNanos =
        earlierRows.stream()
            .filter(sent -> sent.eventTimeMicros >= row.eventTimeMicros())
            .mapToLong(sent -> getStartNanos(sent.operation))
            .min()
            .orElse(Long.MAX_VALUE);
    long errorMicros = history.getClusterTimeErrorMicros();
    return mayServeFutureVersion(
            Math.min(firstArrivalNanos, getStartNanos(correction)), getDeadlineNanos(correction))
        || earlierRows.stream()
            .anyMatch(
                sent ->
                    (sent.eventTimeMicros + errorMicros
                                > Math.max(firstArrivalNanos, getStartNanos(sent.operation)) / 1000
                            && sent.eventTimeMicros <= row.eventTimeMicros())
                        || (sent.operation.call() instanceof Correction
                            && getDeadlineNanos(sent.operation) >= firstArrivalNanos));
  }

  /**
   * Returns whether, at some time in the interval, the served version's as-of time may be later.
   */
  private boolean mayServeFutureVersion(long startNanos, long endNanos) {
    int firstChangeId =
        switches.stream()
            .filter(change -> getDeadlineNanos(change.operation()) < startNanos)
            .mapToInt(change -> change.version().changeId())
            .max()
            .orElse(0);
    return switches.stream()
        .filter(change -> change.version().changeId() >= firstChangeId)
        .filter(change -> getStartNanos(change.operation()) <= endNanos)
        .anyMatch(
            change ->
                change.version().asOfMicros() + history.getClusterTimeErrorMicros()
                    > Math.max(startNanos, getStartNanos(change.operation())) / 1000);
  }

  /** {@code fileRow} is the row that the load of the new version has for the key. */
  void addSwitch(VersionTimeline.Switch change, @Nullable RowWrite fileRow) {
    Operation operation = change.operation();
    Operation load = change.load();
    Version version = change.version();
    switches.add(change);
    lastChangeIdsByVersion.merge(version.number(), version.changeId(), Math::max);
    IntPredicate isRestoredLater =
        number -> lastChangeIdsByVersion.getOrDefault(number, 0) > version.changeId();
    Function<KeyState, List<KeyState>> switchVersion =
        state -> {
          KeyState withoutRow = state.switchVersion(version, null, isRestoredLater);
          if (load == null || fileRow == null || isErased(state, fileRow)) {
            return List.of(withoutRow);
          }
          KeyState withRow = state.switchVersion(version, fileRow, isRestoredLater);
          if (state.erasureCount() == 0) {
            return List.of(withRow);
          }
          // The row is dated after the last erasure, which removed it only if it was written first.
          Operation erasure = getLastErasure(state);
          if (history.isBefore(load.invokeNanos(), erasure.invokeNanos())) {
            return List.of(withoutRow);
          }
          return history.isBefore(erasure.completeNanos(), ((Replace) load.call()).beginNanos())
              ? List.of(withRow)
              : List.of(withRow, withoutRow);
        };
    addAction(
        operation,
        null,
        (state, _) -> {
          if (state.version().changeId() >= version.changeId()) {
            return List.of(state);
          }
          return switchVersion.apply(state);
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
              served == null || served.row().eventTimeMicros() == row.eventTimeMicros();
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
    if (served != null && served.orderMicros() < retention.getRemovalFloorMicros(nowNanos)) {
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
        && written.orderMicros() < retention.getRemovalFloorMicros(nowNanos);
  }

  /** A shard ignores the writes that an erasure covers before it has removed the stored row. */
  private boolean mayBeErased(Operation write, RowWrite row) {
    return erasures.stream()
        .anyMatch(
            erasure ->
                !history.isBefore(write.completeNanos(), erasure.invokeNanos())
                    && row.eventTimeMicros() <= ((Erase) erasure.call()).timeMicros());
  }

  private Operation getLastErasure(KeyState state) {
    return erasures.get(state.erasureCount() - 1);
  }

  private boolean isErased(KeyState state, RowWrite row) {
    for (int index = 0; index < state.erasureCount(); index++) {
      if (row.eventTimeMicros() <= ((Erase) erasures.get(index).call()).timeMicros()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the time from which a superseded copy of a write stays superseded, or null if that is
   * its acknowledgement. The network can delay a retry, and an erasure or a correction makes room
   * for it if the row is dated after that.
   */
  private @Nullable Long findObsoleteNanos(Operation write, RowWrite row) {
    long latestNanos = (row.eventTimeMicros() + history.getClusterTimeErrorMicros()) * 1000;
    OptionalLong lastRemovalNanos =
        Stream.concat(erasures.stream(), correctionsByNumber.values().stream())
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
