package dev.genlock.registry.catalog.continuity;

import static dev.genlock.protocol.control.SourceComparison.isAhead;

import dev.genlock.protocol.control.GenerationComparison.Difference;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Owns the rules that start and end the {@link MissedRows} of one source generation. */
public final class ComparisonEditor {
  private final ProgressEditor progress;
  private final SourceProgress before;
  private final long nowMicros;
  private final SortedMap<Integer, MissedRows> missedRows = new TreeMap<>();
  private final SortedMap<Integer, MissedRows> replacedRows = new TreeMap<>();
  private final SortedMap<Integer, Integer> requiredRounds;
  private Restatements restatements;
  private long olderFloorMicros;
  private long firstDeletionNumber;
  private long initialLoadMicros;
  private long backlogToken;

  ComparisonEditor(ProgressEditor progress, long nowMicros) {
    this.progress = progress;
    this.nowMicros = nowMicros;
    before = progress.toProgress();
    ComparisonState state = before.getComparisonState();
    state.missedRows().forEach(this::putRecord);
    state.replacedRows().forEach(replaced -> replacedRows.put(replaced.generation(), replaced));
    olderFloorMicros = state.olderFloorMicros();
    firstDeletionNumber = state.firstDeletionNumber();
    initialLoadMicros = state.initialLoadMicros();
    backlogToken = state.backlogToken();
    restatements = state.restatements();
    requiredRounds = new TreeMap<>(state.requiredRounds());
    Successor old = before.successor();
    if (old != null && !missedRows.containsKey(old.number())) {
      long eventMicros = old.newestEventMicros();
      putRecord(
          new MissedRows(
              old.number(),
              eventMicros,
              eventMicros,
              old.sinceMicros(),
              old.observedMicros(),
              old.resumed()));
    }
  }

  ComparisonState toState() {
    return new ComparisonState(
        List.copyOf(missedRows.values()),
        List.copyOf(replacedRows.values()),
        olderFloorMicros,
        firstDeletionNumber,
        initialLoadMicros,
        backlogToken,
        restatements,
        requiredRounds);
  }

  /** Keys that are created from now on are no part of the initial load. */
  public void recordInitialLoad() {
    initialLoadMicros = Math.min(initialLoadMicros, nowMicros);
  }

  /** Records the {@code token} of a session that has just opened, if it may write a backlog. */
  public void recordOpenedSession(long token) {
    if (before.mayReceiveHistory()) {
      backlogToken = token;
    }
  }

  /** From now on, the rows of older generations that are dated after {@code floorMicros} count. */
  public void requireOlderRows(long floorMicros) {
    olderFloorMicros = Math.min(olderFloorMicros, floorMicros);
  }

  /** Records a replace load that lacks keys which other generations may hold. */
  public void recordDeletion(int versionNumber) {
    firstDeletionNumber = Math.min(firstDeletionNumber, versionNumber);
  }

  /**
   * Advances the {@link Restatements} by a replace load, which also reaches every required round.
   */
  public void advanceRound(boolean isRestatement, boolean hasDeletedRows, int otherRound) {
    int maxRound = requiredRounds.values().stream().reduce(otherRound, Math::max);
    restatements = restatements.addLoad(isRestatement, hasDeletedRows, maxRound);
  }

  void restoreRestatements(Restatements restored) {
    restatements = restored;
  }

  /** Sets the round that is required by {@code generation}; it may rise only if {@code mayRise}. */
  public void requireRound(int generation, int round, boolean mayRise) {
    int required = mayRise ? round : Math.min(round, requiredRounds.getOrDefault(generation, 0));
    requiredRounds.compute(generation, (_, _) -> required == 0 ? null : required);
  }

  /** Records that {@code generation} holds rows between two event times that this one lacks. */
  public void recordMissedRows(int generation, long oldestMicros, long newestMicros) {
    if (newestMicros <= before.replacedMicros()) {
      return;
    }
    MissedRows known = missedRows.get(generation);
    long fromMicros = Math.max(oldestMicros, before.replacedMicros() + 1);
    if (known != null) {
      fromMicros = Math.min(fromMicros, known.oldestEventMicros());
    }
    if (known != null && newestMicros <= known.newestEventMicros()) {
      putRecord(known.withOldestEvent(fromMicros));
    } else {
      long sinceMicros = known == null ? nowMicros : known.sinceMicros();
      putRecord(
          new MissedRows(generation, fromMicros, newestMicros, sinceMicros, nowMicros, false));
    }
  }

  /**
   * Ends a record if the shards have compared every row that preceded it, and none is missed.
   *
   * @param hasAllRows whether the other generation still holds all the missed rows
   */
  public void checkSameKeys(
      MissedRows missed, Difference difference, long inFlightSinceMicros, boolean hasAllRows) {
    if (inFlightSinceMicros <= missed.observedMicros()) {
      return;
    }
    if (!difference.hasMissedRows() && hasAllRows) {
      if (difference.complete()) {
        endRecord(missed);
      }
    } else if (!isAhead(missed.newestEventMicros(), difference.matchedMicros())) {
      putRecord(missed.withResumed());
    }
  }

  /** Judges a record by the newest row. Rows that a stream delivers late leave a gap. */
  public void checkOtherKeys(MissedRows missed) {
    if (!isAhead(missed.newestEventMicros(), before.newestEventMicros())) {
      if (progress.hasStreamedWithoutPositions(missed.sinceMicros())) {
        putRecord(missed.withResumed());
      } else {
        endRecord(missed);
      }
    }
  }

  /** Nothing can show any more that the rows of a retired generation have arrived. */
  public void checkRetired(MissedRows missed) {
    if (!isAhead(missed.newestEventMicros(), before.newestEventMicros())) {
      putRecord(missed.withResumed());
    }
  }

  /** Drops the records whose rows would have expired in this generation too. */
  public void removeExpiredRecords(long floorMicros) {
    missedRows.values().removeIf(missed -> missed.newestEventMicros() < floorMicros);
    replacedRows.values().removeIf(missed -> missed.newestEventMicros() < floorMicros);
  }

  /**
   * Sets aside the missed rows that a replace load has decided, and brings back those that the
   * served version has not, as after a rollback of that load.
   */
  public void updateReplacedRecords() {
    long replacedMicros = before.replacedMicros();
    for (MissedRows replaced : List.copyOf(replacedRows.values())) {
      if (replaced.newestEventMicros() > replacedMicros) {
        replacedRows.remove(replaced.generation());
        addReplacedPart(replaced);
        recordMissedRows(
            replaced.generation(), replaced.oldestEventMicros(), replaced.newestEventMicros());
      }
    }
    for (MissedRows missed : List.copyOf(missedRows.values())) {
      addReplacedPart(missed);
      if (missed.newestEventMicros() <= replacedMicros) {
        missedRows.remove(missed.generation());
      } else {
        putRecord(missed.withOldestEvent(Math.max(missed.oldestEventMicros(), replacedMicros + 1)));
      }
    }
  }

  private void addReplacedPart(MissedRows missed) {
    if (missed.oldestEventMicros() <= before.replacedMicros()) {
      MissedRows known = replacedRows.getOrDefault(missed.generation(), missed);
      long newestMicros = Math.max(known.newestEventMicros(), missed.newestEventMicros());
      replacedRows.put(
          missed.generation(),
          missed.withEventRange(
              Math.min(known.oldestEventMicros(), missed.oldestEventMicros()),
              Math.min(newestMicros, before.replacedMicros())));
    }
  }

  private void endRecord(MissedRows missed) {
    progress.recordHiddenLag(missed.generation(), missed.sinceMicros());
    missedRows.remove(missed.generation());
  }

  private void putRecord(MissedRows missed) {
    missedRows.put(missed.generation(), missed);
  }
}
