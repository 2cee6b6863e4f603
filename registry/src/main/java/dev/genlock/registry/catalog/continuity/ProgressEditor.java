package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Owns the transitions of a {@link SourceProgress}. */
public final class ProgressEditor {
  private final SourceGeneration source;
  private final long nowMicros;
  private final long historyUntilMicros;
  private final SortedMap<String, InputInterval> inputs;
  private Baseline baseline;
  private long firstWriteMicros;
  private long abandonedSessionMicros;
  private @Nullable Gap loss;
  private long retentionChangeMicros;
  private long declaredCompleteUntilMicros;
  private long directWriteMicros;
  private Pushes pushes;

  public ProgressEditor(SourceGeneration source, SourceProgress progress, long nowMicros) {
    this.source = source;
    this.nowMicros = nowMicros;
    baseline = progress.baseline();
    firstWriteMicros = progress.firstWriteMicros();
    abandonedSessionMicros = progress.abandonedSessionMicros();
    loss = progress.loss();
    retentionChangeMicros = progress.retentionChangeMicros();
    declaredCompleteUntilMicros = progress.declaredCompleteUntilMicros();
    historyUntilMicros = progress.historyUntilMicros();
    directWriteMicros = progress.directWriteMicros();
    inputs = new TreeMap<>(progress.inputs());
    pushes = progress.pushes();
  }

  public SourceProgress toProgress() {
    return new SourceProgress(
        baseline,
        firstWriteMicros,
        abandonedSessionMicros,
        loss,
        retentionChangeMicros,
        declaredCompleteUntilMicros,
        historyUntilMicros,
        directWriteMicros,
        inputs,
        pushes);
  }

  public void markComplete() {
    baseline = baseline.withComplete(true);
  }

  public void markIncomplete() {
    baseline = baseline.withComplete(false);
  }

  public void observeEventTime(long eventMicros) {
    baseline = baseline.withNewestEventMicros(Math.max(baseline.newestEventMicros(), eventMicros));
    dateAbandonedRows();
  }

  /** Records a write of any kind that named this generation, and not one that feeds it. */
  public void recordDirectWrite(long timeMicros) {
    directWriteMicros = Math.max(directWriteMicros, timeMicros);
  }

  /** Records that the retention was lengthened, so that no earlier snapshot has all rows. */
  public void recordRetentionChange(long timeMicros) {
    retentionChangeMicros = timeMicros;
  }

  /** Records that rows up to {@code untilMicros} may be missing, because of {@code cause}. */
  public void recordLoss(long untilMicros, String cause) {
    loss = new Gap(untilMicros, untilMicros, cause).selectLater(loss);
  }

  /** Records a loss that no present snapshot or declaration covers, whatever its date. */
  public void recordNewLoss(Gap gap) {
    long coveredMicros = Math.max(baseline.snapshotMicros(), declaredCompleteUntilMicros);
    loss =
        new Gap(gap.startMicros(), Math.max(gap.endMicros(), coveredMicros + 1), gap.reason())
            .selectLater(loss);
  }

  public void declareComplete(long untilMicros) {
    declaredCompleteUntilMicros = untilMicros;
  }

  public void addInput(String name) {
    inputs.putIfAbsent(name, InputInterval.UNSTARTED);
  }

  /** Records that the session opened at {@code openedMicros} has ended without a checkpoint. */
  public void recordAbandonedSession(long openedMicros) {
    abandonedSessionMicros = selectEarlier(abandonedSessionMicros, openedMicros);
    dateAbandonedRows();
  }

  /** Reports can be late and name no session, so any row may be an abandoned session's. */
  private void dateAbandonedRows() {
    if (abandonedSessionMicros != NONE && baseline.newestEventMicros() != NONE) {
      recordWriteTime(abandonedSessionMicros);
    }
  }

  public void addCheckpoint(String input, InputInterval interval) {
    InputInterval known = inputs.get(input);
    if (known != null
        && known.isStarted()
        && known.merge(interval).sinceMicros() > known.sinceMicros()) {
      fixHistoryStart();
    }
    recordWriteTime(nowMicros);
    inputs.merge(input, interval, InputInterval::merge);
  }

  /** Keeps where the history of an event source starts, before an input's start is forgotten. */
  private void fixHistoryStart() {
    if (source.definition().isEventSource() && toProgress().getBaselineMicros() != NONE) {
      baseline = baseline.withFixedStart(createCoverage().getOriginMicros());
    }
  }

  private EventCoverage createCoverage() {
    return new EventCoverage(new Continuity(source, toProgress(), List.of(), nowMicros));
  }

  /** Removes an input that has ended. The records that it lacked remain a loss. */
  public void removeInput(String name) {
    if (!InputInterval.UNSTARTED.equals(inputs.get(name))) {
      fixHistoryStart();
    }
    InputInterval interval = inputs.remove(name);
    long resumeDelayMicros = 0;
    if (interval == null && name.equals(SourceDefinition.PUSH_INPUT)) {
      interval = pushes.toInterval(source.getMaxPushPauseMicros());
      pushes = pushes.withAdded(false);
      // A gap of pushes lasts until the next push, although that states the max_lag before it.
      if (interval.sinceMicros()
          > Math.max(toProgress().getBaselineMicros(), declaredCompleteUntilMicros)) {
        resumeDelayMicros = source.getMaxPushPauseMicros();
      }
    }
    boolean startsAtFirstWrite = baseline.complete() && baseline.snapshotMicros() == NONE;
    if (interval != null && interval.sinceMicros() > (startsAtFirstWrite ? firstWriteMicros : 0)) {
      recordLoss(
          interval.sinceMicros() + resumeDelayMicros,
          "input %s was closed with a gap: %s".formatted(name, interval.cause()));
    }
  }

  /**
   * Returns the part of {@code activity} that follows the earlier reports of this generation's
   * shards. A shard joins its pushes by the present {@code max_lag}, which would hide older pauses.
   */
  public List<Interval> takeNewPushes(List<Interval> activity) {
    long knownMicros = pushes.reportedMicros();
    List<Interval> periods =
        activity.stream()
            .filter(period -> period.endMicros() > knownMicros)
            .map(
                period ->
                    new Interval(Math.max(knownMicros, period.startMicros()), period.endMicros()))
            .toList();
    long lastMicros =
        periods.stream().mapToLong(Interval::endMicros).reduce(knownMicros, Math::max);
    pushes = pushes.withReported(lastMicros);
    return periods;
  }

  /** Beside a session, pushes are occasional repairs, unless the source declares them. */
  public void addPushes(List<Interval> periods) {
    periods.forEach(period -> recordWriteTime(period.startMicros()));
    long coveredMicros = Math.max(pushes.getLastMicros(), baseline.snapshotMicros());
    pushes = pushes.withPeriods(periods, source.getMaxPushPauseMicros());
    if (inputs.isEmpty() && pushes.getLastMicros() > coveredMicros) {
      pushes = pushes.withAdded(true);
    }
  }

  /**
   * Merge loads often only precede a stream. So they stay an input beside a later session only if a
   * current one follows a gap, which that session may not fill.
   */
  private void addMergeLoad(long dateMicros, boolean isCurrent) {
    long maxLagMicros = source.getMaxPushPauseMicros();
    pushes = pushes.withPeriods(List.of(new Interval(dateMicros, dateMicros)), maxLagMicros);
    if (inputs.isEmpty()
        && isCurrent
        && pushes.toInterval(maxLagMicros).sinceMicros() > toProgress().getBaselineMicros()) {
      pushes = pushes.withAdded(true);
    }
  }

  /**
   * Records a sealed load into the served data version, and returns whether it is dated within
   * {@code max_lag}. Without an as-of time, it is dated by its newest event, and a merge load fills
   * no earlier pause, because it may hold only a few repaired rows.
   */
  public boolean addLoad(SealLoad load) {
    Instant date = load.asOf() != null ? load.asOf() : load.newestEventTime();
    long emptyDateMicros = firstWriteMicros == NONE ? nowMicros : NONE;
    long dateMicros =
        date == null ? emptyDateMicros : Math.min(Timestamps.toMicros(date), nowMicros);
    boolean isCurrent =
        dateMicros != NONE && nowMicros - dateMicros <= source.getMaxPushPauseMicros();
    if (load.completeSince() != null) {
      // The served version has ignored the rows up to its as-of time.
      long sinceMicros =
          Math.max(
              Watermark.toCompleteSinceMicros(load.completeSince()),
              source.getServedVersion().asOfMicros());
      addCompleteInterval(sinceMicros, dateMicros);
    } else if (load.full() || !baseline.complete()) {
      setSnapshot(Math.max(baseline.snapshotMicros(), dateMicros), null);
    } else if (dateMicros > (load.asOf() == null ? pushes.getLastMicros() : NONE)) {
      if (load.asOf() != null || firstWriteMicros == NONE) {
        recordWriteTime(dateMicros);
      }
      addMergeLoad(dateMicros, isCurrent);
    }
    if (load.newestEventTime() != null) {
      observeEventTime(Timestamps.toMicros(load.newestEventTime()));
    }
    return isCurrent;
  }

  /**
   * Records that an event source has every event from {@code sinceMicros} to {@code untilMicros}.
   * Of two periods that do not touch, only the later one counts.
   */
  public void addCompleteInterval(long sinceMicros, long untilMicros) {
    EventCoverage before = createCoverage();
    long knownMicros = before.getStatedSinceMicros();
    if (untilMicros >= baseline.snapshotMicros()) {
      boolean extendsKnown =
          knownMicros < sinceMicros && sinceMicros <= before.continuity().getReachedMicros();
      setSnapshot(untilMicros, extendsKnown ? knownMicros : sinceMicros);
      return;
    }
    long statedMicros =
        Objects.requireNonNullElse(baseline.completeSinceMicros(), baseline.snapshotMicros());
    if (untilMicros >= statedMicros) {
      setSnapshot(baseline.snapshotMicros(), Math.min(sinceMicros, statedMicros));
    }
  }

  /**
   * Records that the replace load as of {@code asOfMicros} is served.
   *
   * @param completeSince from when it holds every event of an event source, or null
   */
  public void replaceSnapshot(long asOfMicros, @Nullable Instant completeSince) {
    restoreBaseline(
        new Baseline(
            true,
            asOfMicros,
            Math.min(baseline.newestEventMicros(), asOfMicros),
            null,
            source.definition().isEventSource()));
    setSnapshot(
        asOfMicros,
        completeSince == null
            ? null
            : Long.valueOf(Watermark.toCompleteSinceMicros(completeSince)));
  }

  /** Records that another data version is served. A declaration concerned the former one. */
  public void restoreBaseline(Baseline restored) {
    baseline = restored;
    declaredCompleteUntilMicros = NONE;
  }

  private void setSnapshot(long dateMicros, @Nullable Long completeSinceMicros) {
    baseline = baseline.withSnapshot(dateMicros, completeSinceMicros);
    recordWriteTime(nowMicros);
  }

  private void recordWriteTime(long timeMicros) {
    firstWriteMicros = selectEarlier(firstWriteMicros, timeMicros);
  }

  private static long selectEarlier(long knownMicros, long timeMicros) {
    return knownMicros == NONE ? timeMicros : Math.min(knownMicros, timeMicros);
  }
}
