package dev.genlock.registry.catalog.continuity;

import static dev.genlock.protocol.control.SourceComparison.isAhead;
import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.protocol.control.SourceComparison;
import dev.genlock.registry.catalog.continuity.SourceProgress.Arrival;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Owns the rules by which pushes, checkpoints and loads change a {@link SourceProgress}. */
public final class ProgressEditor {
  /** A load is current if its data is at most this late, even under a shorter max_lag. */
  private static final long MIN_LOAD_TOLERANCE_MICROS = 30_000_000;

  private static final int MAX_INTERVAL_COUNT = 32;
  private static final int MAX_REPORTED_GAP_COUNT = 16;

  /** What a checkpoint proves. The projections of its source generation inherit it. */
  public record Proof(Interval interval, List<Gap> gaps) {}

  private final long maxLagMicros;
  private final long nowMicros;
  private final boolean hasRelease1Rules;
  private final long historyMicros;
  private final List<Gap> reportedGaps;
  private final SortedMap<String, WriterState> writers;
  private boolean complete;
  private List<Interval> covered;
  private List<Interval> writtenCovered;
  private long snapshotMicros;
  private long replacedMicros;
  private long fullLoadMicros;
  private long streamMicros;
  private long newestEventMicros;
  private long observedProgressMicros;
  private @Nullable Arrival provenEventTime;
  private @Nullable Arrival lastAsOf;
  private @Nullable Successor successor;

  public ProgressEditor(
      SourceProgress progress, long maxLagMicros, long nowMicros, boolean hasRelease1Rules) {
    this.hasRelease1Rules = hasRelease1Rules;
    this.maxLagMicros = maxLagMicros;
    this.nowMicros = nowMicros;
    complete = progress.complete();
    covered = Interval.merge(progress.covered(), maxLagMicros);
    writtenCovered = progress.writtenCovered();
    reportedGaps = new ArrayList<>(progress.reportedGaps());
    snapshotMicros = progress.snapshotMicros();
    fullLoadMicros = progress.fullLoadMicros();
    streamMicros = progress.streamMicros();
    newestEventMicros = progress.newestEventMicros();
    observedProgressMicros = progress.observedProgressMicros();
    provenEventTime = progress.provenEventTime();
    lastAsOf = progress.lastAsOf();
    successor = progress.successor();
    replacedMicros = progress.replacedMicros();
    historyMicros = progress.historyMicros();
    writers = new TreeMap<>(progress.writers());
  }

  /** Under the rules of release 0.1.0, newer fields are as in a snapshot of that release. */
  public SourceProgress toProgress() {
    return new SourceProgress(
        complete,
        covered,
        hasRelease1Rules ? covered : writtenCovered,
        List.copyOf(reportedGaps),
        snapshotMicros,
        fullLoadMicros,
        streamMicros,
        newestEventMicros,
        observedProgressMicros,
        provenEventTime,
        lastAsOf,
        successor,
        hasRelease1Rules ? 0 : replacedMicros,
        hasRelease1Rules ? 0 : historyMicros,
        writers);
  }

  public void markComplete() {
    complete = true;
  }

  public void putWriter(WriterState writer) {
    writers.put(writer.name(), writer);
  }

  public void removeWriter(String name) {
    writers.remove(name);
  }

  /** Records periods in which pushes or checkpoints proved progress. */
  public void addStreamProgress(List<Interval> intervals) {
    cover(intervals);
    for (Interval interval : intervals) {
      streamMicros = Math.max(streamMicros, interval.endMicros());
    }
  }

  /** Records a checkpoint of a writer of a newer generation, whose rows also reach this one. */
  public void inheritProof(WriterState feeder, Proof proof) {
    if (hasRelease1Rules) {
      addProof(proof);
      return;
    }
    Handover handover = new Handover(writers.values(), feeder);
    WriterState behind = handover.findWriterBeforeStart();
    if (behind != null && behind.open()) {
      // That writer has yet to deliver the records that the feeder passed over.
      return;
    }
    if (behind != null && feeder.openedMicros() > snapshotMicros) {
      long startMicros = Math.min(behind.getLagStartMicros(NONE), feeder.openedMicros());
      String reason = "writer " + behind.name() + " was closed before the start of its successor";
      addGap(new Gap(startMicros, feeder.openedMicros(), reason));
    }
    boolean redundant =
        handover.isFeederRedundant(
            writer -> !isLate(writer.getLagStartMicros(fullLoadMicros), nowMicros));
    addProof(redundant ? new Proof(proof.interval(), List.of()) : proof);
  }

  private void addProof(Proof proof) {
    addStreamProgress(List.of(proof.interval()));
    proof.gaps().forEach(this::addGap);
  }

  /**
   * Records the newest event time on the shards. It counts as proven only if there was progress
   * since the last report; otherwise it comes from a load that is not sealed yet.
   */
  public void observeEventTime(long eventMicros) {
    newestEventMicros = Math.max(newestEventMicros, eventMicros);
    long lastProgressMicros = getLastProgressMicros();
    if (lastProgressMicros > observedProgressMicros) {
      proveEventTime(newestEventMicros, lastProgressMicros);
      observedProgressMicros = lastProgressMicros;
    }
  }

  /** Records the newest event time of a newer generation of the source. */
  public void observeSuccessor(int number, long eventMicros) {
    if (isAhead(eventMicros, newestEventMicros)) {
      recordMissedRow(number, eventMicros);
    }
  }

  /** Records that a newer generation holds a row dated {@code eventMicros} that this one lacks. */
  public void recordMissedRow(int number, long eventMicros) {
    if (successor == null || eventMicros > successor.newestEventMicros()) {
      long sinceMicros = successor == null ? nowMicros : successor.sinceMicros();
      successor =
          new Successor(number, eventMicros, sinceMicros, hasRelease1Rules ? 0 : nowMicros, false);
    }
  }

  /**
   * Judges the lag behind a newer generation again. A later row alone does not end it, because
   * anyone may have written that row. It ends by a replace load, or when the same keys have caught
   * up. If the keys cannot be compared, rows that a stream delivers late leave a gap.
   */
  public void checkSuccessor(Successor.Relation relation, SourceComparison.Result comparison) {
    endReplacedLag();
    if (successor == null) {
      return;
    }
    boolean sameKeys = relation == Successor.Relation.SAME_KEYS;
    long reachedMicros = sameKeys ? comparison.matchedMicros() : newestEventMicros;
    if (isAhead(successor.newestEventMicros(), reachedMicros)
        || comparison.unconfirmedSinceMicros() <= successor.observedMicros()) {
      return;
    }
    boolean lacksRows =
        switch (relation) {
          case SAME_KEYS -> comparison.missedMicros() != NONE || comparison.undecided();
          case OTHER_KEYS -> isAhead(streamMicros, successor.sinceMicros()) && !hasPositions();
          case RETIRED -> true;
        };
    if (lacksRows) {
      successor = successor.withResumed();
    } else {
      endCaughtUpLag();
    }
  }

  /**
   * Ends the lag behind a newer generation if the newest row has caught up. A long lag that
   * heartbeats or late rows hid from {@code covered} becomes a gap, unless positions vouch for the
   * period.
   */
  public void endCaughtUpLag() {
    if (successor == null || isAhead(successor.newestEventMicros(), newestEventMicros)) {
      return;
    }
    long sinceMicros = successor.sinceMicros();
    boolean hidden = !covered.isEmpty() && covered.getLast().startMicros() <= sinceMicros;
    if (hidden && !hasPositions() && isLate(sinceMicros, streamMicros)) {
      addGap(
          new Gap(
              sinceMicros,
              streamMicros,
              "its producer wrote to generation " + successor.number() + " instead"));
    }
    successor = null;
  }

  /** Records a checkpoint of {@code writer}, whose token the caller has checked. */
  public Proof addCheckpoint(WriterState writer, CheckpointWriter request) {
    WriterState updated = writer.withCheckpoint(request, nowMicros);
    WriterState.Checkpoint previous = writer.checkpoint();
    long endMicros = Objects.requireNonNull(updated.checkpoint()).provenMicros();
    long startMicros = endMicros;
    List<Gap> gaps = new ArrayList<>();
    if (previous == null) {
      // The first stream after loads starts wherever its operator chose; nothing was resumed.
      if (streamMicros == NONE && !covered.isEmpty() && !request.positions().isEmpty()) {
        startMicros = Math.min(endMicros, getLastProgressMicros());
      }
    } else if (!Collections.disjoint(previous.positions().keySet(), request.positions().keySet())
        || (previous.token() == writer.token() && !isLate(previous.timeMicros(), nowMicros))) {
      startMicros = previous.provenMicros();
    } else {
      long silentMicros = writer.getLagStartMicros(fullLoadMicros);
      if (isLate(silentMicros, endMicros) && !isLate(getLastProgressMicros(), endMicros)) {
        String reason = "writer " + writer.name() + " stopped and resumed without positions";
        gaps.add(new Gap(silentMicros, endMicros, reason));
      }
    }
    if (!request.skipped().isEmpty()) {
      gaps.add(new Gap(startMicros, nowMicros, describeSkip(writer, request.skipped())));
    }
    if (!covered.isEmpty()) {
      // A replay of history from before the first proof opens no gap.
      long firstMicros = covered.getFirst().startMicros();
      startMicros = Math.max(startMicros, firstMicros);
      endMicros = Math.max(endMicros, firstMicros);
    }
    Proof proof = new Proof(new Interval(startMicros, endMicros), gaps);
    addProof(proof);
    putWriter(updated);
    return proof;
  }

  /**
   * Records a sealed load, and returns whether it counts as progress now.
   *
   * <p>Data normally reaches a source with a delay, and event times may be historical, so a load is
   * dated relative to the previous progress: it is current if its data has advanced by as much as
   * the cluster time has, within {@code max_lag}.
   */
  public boolean addLoad(SealLoad load) {
    long asOfMicros = load.asOf() == null ? NONE : Timestamps.toMicros(load.asOf());
    long eventMicros =
        load.newestEventTime() == null ? NONE : Timestamps.toMicros(load.newestEventTime());
    boolean first = !complete || covered.isEmpty();
    if (load.full() && successor != null) {
      replacedMicros = Math.max(replacedMicros, asOfMicros != NONE ? asOfMicros : eventMicros);
    }
    boolean advanced;
    long currentAtMicros;
    if (asOfMicros != NONE) {
      advanced =
          asOfMicros > streamMicros && (lastAsOf == null || asOfMicros > lastAsOf.dataMicros());
      currentAtMicros =
          advanced && lastAsOf != null && lastAsOf.clusterMicros() > streamMicros
              ? lastAsOf.estimateClusterMicros(asOfMicros)
              : asOfMicros;
    } else if (provenEventTime == null) {
      advanced = eventMicros != NONE;
      currentAtMicros = eventMicros;
    } else {
      advanced = eventMicros > provenEventTime.dataMicros();
      currentAtMicros =
          eventMicros >= provenEventTime.dataMicros()
              ? provenEventTime.estimateClusterMicros(eventMicros)
              : eventMicros;
    }
    currentAtMicros = Math.min(currentAtMicros, nowMicros);
    long toleranceMicros = Math.max(maxLagMicros, MIN_LOAD_TOLERANCE_MICROS);
    boolean current = first || (advanced && nowMicros - currentAtMicros <= toleranceMicros);
    long progressMicros = current ? nowMicros : currentAtMicros;
    long startMicros = progressMicros;

    if (load.full() || !complete) {
      long takenMicros =
          asOfMicros != NONE
              ? Math.min(asOfMicros, nowMicros)
              : first ? nowMicros : currentAtMicros;
      snapshotMicros = Math.max(snapshotMicros, takenMicros);
      if (current) {
        fullLoadMicros = nowMicros;
        if (!covered.isEmpty()) {
          startMicros = Math.min(nowMicros, Math.max(takenMicros, streamMicros));
        }
      }
    }
    if (current || (advanced && progressMicros > getLastProgressMicros())) {
      cover(List.of(new Interval(startMicros, progressMicros)));
      proveEventTime(eventMicros, progressMicros);
      if (asOfMicros != NONE) {
        lastAsOf = new Arrival(asOfMicros, progressMicros);
      }
      observedProgressMicros = getLastProgressMicros();
    }
    newestEventMicros = Math.max(newestEventMicros, eventMicros);
    if (hasRelease1Rules) {
      reportedGaps.removeIf(gap -> gap.endMicros() <= snapshotMicros);
    }
    complete = true;
    return current;
  }

  /** Like {@link #addLoad}, for a load whose proofs {@link #restoreProofs} can take back. */
  public void addReplaceLoad(SealLoad load) {
    List<Interval> written = writtenCovered;
    addLoad(load);
    writtenCovered = written;
    endReplacedLag();
  }

  /** Takes back what replace loads have proved beyond {@code proofs}. Other writes still count. */
  public void restoreProofs(LoadProofs proofs) {
    covered = unite(proofs.covered(), writtenCovered);
    snapshotMicros = proofs.snapshotMicros();
    fullLoadMicros = proofs.fullLoadMicros();
    newestEventMicros = proofs.newestEventMicros();
    replacedMicros = proofs.replacedMicros();
    successor = successor != null ? successor : proofs.successor();
    provenEventTime = proofs.provenEventTime();
    lastAsOf = proofs.lastAsOf();
    observedProgressMicros = Math.min(observedProgressMicros, getLastProgressMicros());
  }

  private void cover(List<Interval> intervals) {
    covered = unite(covered, intervals);
    writtenCovered = unite(writtenCovered, intervals);
  }

  private List<Interval> unite(List<Interval> first, List<Interval> second) {
    List<Interval> all = new ArrayList<>(first);
    all.addAll(second);
    List<Interval> merged = Interval.merge(all, maxLagMicros);
    // Dropping an interval joins two old gaps into a longer one, so no gap is forgotten.
    while (merged.size() > MAX_INTERVAL_COUNT) {
      merged.remove(1);
    }
    return merged;
  }

  /** Adds a gap. Whatever ends the newest also ends the older ones, so only a few are kept. */
  public void addGap(Gap gap) {
    boolean repeated =
        reportedGaps.stream()
            .anyMatch(
                known ->
                    known.reason().equals(gap.reason())
                        && known.endMicros() >= gap.startMicros()
                        && (hasRelease1Rules || known.endMicros() > snapshotMicros));
    if (!repeated) {
      reportedGaps.add(gap);
      reportedGaps.sort(Comparator.comparingLong(Gap::endMicros));
    }
    if (reportedGaps.size() > MAX_REPORTED_GAP_COUNT) {
      reportedGaps.removeFirst();
    }
  }

  /** Removes the gap with {@code reason}, whose updates are being written again. */
  public void removeGap(String reason) {
    reportedGaps.removeIf(gap -> gap.reason().equals(reason));
  }

  private void proveEventTime(long eventMicros, long clusterMicros) {
    if (eventMicros > (provenEventTime == null ? NONE : provenEventTime.dataMicros())) {
      provenEventTime = new Arrival(eventMicros, clusterMicros);
    }
  }

  private void endReplacedLag() {
    if (successor != null && successor.newestEventMicros() <= replacedMicros) {
      successor = null;
    }
  }

  private boolean hasPositions() {
    return writers.values().stream()
        .anyMatch(writer -> writer.open() && !writer.getPositions().isEmpty());
  }

  private boolean isLate(long fromMicros, long toMicros) {
    return fromMicros != NONE && toMicros > fromMicros && toMicros - fromMicros > maxLagMicros;
  }

  private long getLastProgressMicros() {
    return covered.isEmpty() ? NONE : covered.getLast().endMicros();
  }

  private static String describeSkip(WriterState writer, List<SkippedPositions> skipped) {
    SkippedPositions first = skipped.getFirst();
    return "writer %s skipped positions %d to %d of partition %s%s"
        .formatted(
            writer.name(),
            first.from(),
            first.to(),
            GenlockException.formatValue(first.partition()),
            skipped.size() == 1 ? "" : " and " + (skipped.size() - 1) + " more ranges");
  }
}
