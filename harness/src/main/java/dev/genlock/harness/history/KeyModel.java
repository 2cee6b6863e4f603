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
import java.util.SortedSet;
import java.util.TreeSet;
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

  /** The times at which the order of a correction and a row or version changes. */
  private final SortedSet<Long> boundaryMicros = new TreeSet<>();

  private final List<Action<KeyState>> actions = new ArrayList<>();

  /** The event time of a write or correction. */
  private record SentRow(Operation operation, long eventTimeMicros) {}

  /** Whether a correction has revoked a row's event time. */
  private record Revocation(boolean isCertain, boolean isPossible) {}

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

  /** Corrections are added before the writes. */
  void addCorrection(Operation operation, Correction correction) {
    correctionsByNumber.put(correction.number(), operation);
    RowWrite row = correction.row();
    sentRows.add(new SentRow(operation, row.eventTimeMicros()));
    boundaryMicros.add(row.eventTimeMicros());
    boolean overlapsErasure = erasures.stream().anyMatch(erasure -> overlap(erasure, operation));
    long highestFloorMicros = retention.getHighestFloorMicros(operation.completeNanos());
    addAction(
        operation,
        operation.succeeded() ? null : operation.completeNanos() + MAX_CORRECTION_DELAY_NANOS,
        (state, nowNanos) -> {
          if (state.correctionNumber() >= correction.number() || isErased(state, row)) {
            return List.of(state);
          }
          List<KeyState> results = new ArrayList<>();
          for (long orderMicros : listCorrectionPositions(state, operation, row, nowNanos)) {
            KeyState corrected = state.addCorrection(row, correction.number(), orderMicros);
            results.add(corrected);
            if (orderMicros < highestFloorMicros || overlapsErasure) {
              results.add(state);
            }
            // The archive that keeps it may be one whose rows an earlier retention has expired.
            if (orderMicros < highestFloorMicros
                && orderMicros <= state.version().asOfMicros()
                && !corrected.servesWrittenRowIn(state.version())) {
              results.add(corrected.dropWrittenRow());
            }
          }
          return results;
        });
  }

  /**
   * Returns the positions that a correction can get. Instead of a future row's, it gets the node's
   * time. One time stands for all that the key's rows and versions do not tell apart.
   */
  private List<Long> listCorrectionPositions(
      KeyState state, Operation operation, RowWrite row, long nowNanos) {
    long eventMicros = row.eventTimeMicros();
    long servedMicros = state.served() == null ? Long.MIN_VALUE : state.served().orderMicros();
    long earliestMicros = operation.invokeNanos() / 1000 - history.getClusterTimeErrorMicros();
    long latestMicros = nowNanos / 1000 + history.getClusterTimeErrorMicros();
    if (servedMicros <= Math.max(eventMicros, earliestMicros)) {
      return List.of(Math.max(eventMicros, servedMicros));
    }
    long lastMicros = Math.min(latestMicros, servedMicros);
    return Stream.concat(
            Stream.of(earliestMicros, servedMicros).filter(micros -> micros <= lastMicros),
            boundaryMicros.tailSet(earliestMicros).stream()
                .takeWhile(micros -> micros <= lastMicros))
        .map(micros -> Math.max(micros, eventMicros))
        .filter(micros -> micros == servedMicros || micros > state.version().asOfMicros())
        .distinct()
        .toList();
  }

  /** The result is complete after {@link #findMismatch}. */
  WriteOutcomes addWrite(Operation operation, RowWrite row) {
    sentRows.add(new SentRow(operation, row.eventTimeMicros()));
    boundaryMicros.add(row.eventTimeMicros());
    WriteOutcomes reportedOutcomes = new WriteOutcomes();
    boolean mayBeErased = mayBeErased(operation, row);
    Map<Long, Revocation> revocationsByNumber = new HashMap<>();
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
          StoredRow stored = new StoredRow(row);
          Revocation revocation =
              revocationsByNumber.computeIfAbsent(
                  state.revocationNumber(), number -> computeRevocation(row, number));
          boolean mustIgnore =
              stored.orderMicros() < lowestFloorMicros
                  || stored.orderMicros() <= state.expiredThroughMicros()
                  || isErased(state, row)
                  || revocation.isCertain;
          if (mustIgnore
              || mayBeErased
              || stored.orderMicros() < highestFloorMicros
              || revocation.isPossible) {
            results.add(state);
            outcomes.canBeSuperseded = true;
          }
          KeyState next = mustIgnore ? state : state.addWrite(stored);
          results.add(next);
          boolean isServed = next.served() != null && next.served().row().equals(row);
          outcomes.canBeStored |= isServed;
          outcomes.canBeSuperseded |= !isServed;
          return results;
        });
    return reportedOutcomes;
  }

  private Revocation computeRevocation(RowWrite row, long correctionNumber) {
    Operation correction = correctionsByNumber.get(correctionNumber);
    return correction == null
        ? new Revocation(false, false)
        : new Revocation(isSavedBefore(row, correction), mayBeSavedBefore(row, correction));
  }

  /**
   * Returns whether a write with the row's event time preceded the correction. One that overlapped
   * an erasure of the key does not count, because that may have removed the correction but not
   * covered the write.
   */
  private boolean isSavedBefore(RowWrite row, Operation correction) {
    return listWritesAtTime(row).stream()
        .anyMatch(
            write ->
                write.call() instanceof DataCall.Push
                    && getDeadlineNanos(write) < getStartNanos(correction)
                    && erasures.stream().noneMatch(erasure -> overlap(write, erasure)));
  }

  private boolean mayBeSavedBefore(RowWrite row, Operation correction) {
    return listWritesAtTime(row).stream()
        .anyMatch(write -> getStartNanos(write) <= getDeadlineNanos(correction));
  }

  private List<Operation> listWritesAtTime(RowWrite row) {
    return sentRows.stream()
        .filter(sent -> sent.eventTimeMicros == row.eventTimeMicros())
        .map(SentRow::operation)
        .toList();
  }

  private boolean overlap(Operation first, Operation second) {
    return getStartNanos(first) <= getDeadlineNanos(second)
        && getStartNanos(second) <= getDeadlineNanos(first);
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
                                && sent.eventTimeMicros > ((Erase) erasure.call()).timeMicros()))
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
    boundaryMicros.addAll(List.of(version.asOfMicros(), version.asOfMicros() + 1));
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
                  fileRow == null || isErased(state, fileRow) ? null : fileRow,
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
  private boolean mayBeErased(Operation write, RowWrite row) {
    return erasures.stream()
        .anyMatch(
            erasure ->
                !history.isBefore(write.completeNanos(), erasure.invokeNanos())
                    && row.eventTimeMicros() <= ((Erase) erasure.call()).timeMicros());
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
