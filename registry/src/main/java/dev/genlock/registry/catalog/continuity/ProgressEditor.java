package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns the transitions of a {@link SourceProgress}. */
public final class ProgressEditor {
  private static final int MAX_DETACHED_PERIOD_COUNT = 64;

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
  private long promisedUntilMicros;
  private List<DeclaredOffsets> declaredOffsets;
  private long directWriteMicros;
  private @Nullable Long firstRowMicros;
  private Pushes pushes;
  private @Nullable StreamStart streamStart;
  private @Nullable PushRun pushRun;

  public ProgressEditor(SourceGeneration source, SourceProgress progress, long nowMicros) {
    this.source = source;
    this.nowMicros = nowMicros;
    baseline = progress.baseline();
    firstWriteMicros = progress.firstWriteMicros();
    abandonedSessionMicros = progress.abandonedSessionMicros();
    loss = progress.loss();
    retentionChangeMicros = progress.retentionChangeMicros();
    declaredCompleteUntilMicros = progress.declaredCompleteUntilMicros();
    promisedUntilMicros = progress.promisedUntilMicros();
    declaredOffsets = progress.declaredOffsets();
    historyUntilMicros = progress.historyUntilMicros();
    directWriteMicros = progress.directWriteMicros();
    firstRowMicros = progress.firstRowMicros();
    inputs = new TreeMap<>(progress.inputs());
    pushes = progress.pushes();
    streamStart = progress.streamStart();
    pushRun = progress.pushRun();
    if (streamStart == null
        && source.definition().isEventSource()
        && !listStartedInputs().isEmpty()) {
      // Merge loads and releases before 0.4.1 record no start, so the history dates their inputs.
      streamStart = new StreamStart(createCoverage().getOriginMicros());
    }
  }

  public SourceProgress toProgress() {
    return new SourceProgress(
        baseline,
        firstWriteMicros,
        abandonedSessionMicros,
        loss,
        retentionChangeMicros,
        declaredCompleteUntilMicros,
        promisedUntilMicros,
        declaredOffsets,
        historyUntilMicros,
        directWriteMicros,
        firstRowMicros,
        inputs,
        pushes,
        streamStart,
        pushRun);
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

  /** Like {@link #recordDirectWrite}, for a write of rows that the shards report. */
  public void recordReportedWrite(long timeMicros) {
    recordDirectWrite(timeMicros);
    firstRowMicros = Objects.requireNonNullElse(firstRowMicros, timeMicros);
  }

  /** Records that the retention was lengthened, so that no earlier snapshot has all rows. */
  public void recordRetentionChange(long timeMicros) {
    retentionChangeMicros = timeMicros;
  }

  /** Records that rows up to {@code untilMicros} may be missing, because of {@code cause}. */
  public void recordLoss(long untilMicros, String cause) {
    addLoss(new Gap(untilMicros, untilMicros, cause));
  }

  /**
   * Records a loss that no present snapshot or declaration covers, whatever its date. It lasts
   * until the newest event, because no earlier snapshot can hold that.
   */
  public void recordNewLoss(Gap gap) {
    long endMicros = Math.max(gap.endMicros(), getStatedMicros() + 1);
    if (source.definition().isEventSource()) {
      endMicros = Math.max(endMicros, baseline.newestEventMicros());
    }
    addLoss(new Gap(gap.startMicros(), endMicros, gap.reason()));
  }

  /**
   * Records that the producers were stopped for a move, from {@code stoppedMicros} until now. A
   * pause that had exceeded {@code max_lag} before then remains one.
   */
  public void excusePushPause(long stoppedMicros) {
    long lastMicros = pushes.getLastMicros();
    long maxPauseMicros = source.getMaxPushPauseMicros();
    if (lastMicros != NONE
        && lastMicros < nowMicros
        && stoppedMicros - lastMicros <= maxPauseMicros) {
      pushes = pushes.withLastPeriodUntil(nowMicros);
    }
  }

  /** An operator who repairs the last loss must also learn of those that nothing has covered. */
  private void addLoss(Gap gap) {
    loss =
        loss != null && Math.min(loss.endMicros(), gap.endMicros()) > getStatedMicros()
            ? loss.extendTo(gap)
            : gap.selectLater(loss);
  }

  private long getStatedMicros() {
    return Math.max(baseline.snapshotMicros(), declaredCompleteUntilMicros);
  }

  /** Returns the time before which no input needs to have delivered its records. */
  private long getCompleteMicros() {
    return Math.max(toProgress().getBaselineMicros(), declaredCompleteUntilMicros);
  }

  public void declareComplete(long untilMicros, List<DeclaredOffsets> offsets) {
    declaredOffsets = offsets;
    declaredCompleteUntilMicros = Math.min(untilMicros, nowMicros);
    promisedUntilMicros = untilMicros > nowMicros ? untilMicros : 0;
    if (baseline.completeSinceMicros() != null) {
      // The periods from before a waived loss count again.
      setOrigin(baseline.completeSinceMicros(), List.of());
    }
  }

  /**
   * Records an operator's statement that an event source has every event from {@code sinceMicros}
   * to {@code untilMicros}. It delivers no rows, so it advances neither the snapshot nor an input.
   */
  public void declareHistory(long sinceMicros, long untilMicros) {
    if (firstWriteMicros == NONE) {
      recordWriteTime(untilMicros);
    }
    setOrigin(createCoverage().getOriginMicros(), List.of(new Interval(sinceMicros, untilMicros)));
    markComplete();
  }

  public void addInput(String name) {
    putInput(name, inputs.getOrDefault(name, InputInterval.UNSTARTED));
  }

  /** The first session takes over from merge loads, which then count like a closed input. */
  private void putInput(String name, InputInterval interval) {
    boolean hadPushInput =
        inputs.isEmpty() && listStartedInputs().contains(SourceDefinition.PUSH_INPUT);
    inputs.put(name, interval);
    if (hadPushInput && streamStart != null && !createContinuity().hasPushInput()) {
      long startMicros =
          Math.max(
              streamStart.getFirstMicros(SourceDefinition.PUSH_INPUT),
              pushes.getResumedMicros(source.getMaxPushPauseMicros()));
      streamStart =
          streamStart
              .restartPushes(startMicros)
              .closeInput(
                  SourceDefinition.PUSH_INPUT,
                  pushes.getLastMicros(),
                  listStartedInputs(),
                  createContinuity().getMaxIdleMicros());
    }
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

  /**
   * Records what a checkpoint with {@code interval} shows of the time at which its input began.
   *
   * @param firstRecordTime when the input already had a record, or null
   */
  public void observeInputStart(
      String input, InputInterval interval, @Nullable Instant firstRecordTime) {
    // An input that started before 0.4.1 began at an unknown time, and so gets none of its own.
    boolean hasOwnStart =
        !inputs.getOrDefault(input, InputInterval.UNSTARTED).isStarted()
            || (streamStart != null && streamStart.hasOwnStart(input));
    addStreamTimes(
        hasOwnStart ? input : null,
        nowMicros,
        interval.sinceMicros(),
        interval.untilMicros(),
        firstRecordTime == null ? NONE : Timestamps.toMicros(firstRecordTime));
  }

  /**
   * Records that an input was producing at those of {@code timesMicros} that are positive.
   *
   * @param input its name, or null if its own start is not recorded
   */
  private void addStreamTimes(@Nullable String input, long... timesMicros) {
    for (long timeMicros : timesMicros) {
      if (timeMicros > 0 && source.definition().isEventSource()) {
        streamStart =
            Objects.requireNonNullElse(streamStart, new StreamStart(timeMicros))
                .addTime(input, timeMicros);
      }
    }
  }

  private List<String> listStartedInputs() {
    return createContinuity().listInputs().stream()
        .filter(input -> input.interval().isStarted())
        .map(Continuity.Input::name)
        .toList();
  }

  public void addCheckpoint(String input, InputInterval interval) {
    InputInterval known = inputs.get(input);
    if (known != null
        && known.isStarted()
        && known.merge(interval).sinceMicros() > known.sinceMicros()) {
      fixHistoryStart();
    }
    recordWriteTime(nowMicros);
    putInput(input, known == null ? interval : known.merge(interval));
  }

  /** Keeps where the history of an event source starts, before an input's start is forgotten. */
  private void fixHistoryStart() {
    if (source.definition().isEventSource() && toProgress().getBaselineMicros() != NONE) {
      baseline = baseline.withFixedStart(createCoverage().getOriginMicros());
    }
  }

  private EventCoverage createCoverage() {
    return new EventCoverage(createContinuity());
  }

  private Continuity createContinuity() {
    return new Continuity(source, toProgress(), List.of(), nowMicros);
  }

  /** Removes an input that has ended. The records that it lacked remain a loss. */
  public void removeInput(String name) {
    if (!InputInterval.UNSTARTED.equals(inputs.get(name))) {
      fixHistoryStart();
    }
    List<String> remainingInputs =
        listStartedInputs().stream().filter(input -> !input.equals(name)).toList();
    InputInterval interval = inputs.remove(name);
    long gapEndMicros = interval == null ? NONE : interval.sinceMicros();
    if (interval == null && name.equals(SourceDefinition.PUSH_INPUT)) {
      interval = pushes.toInterval(source.getMaxPushPauseMicros());
      pushes = pushes.withAdded(false);
      // A gap of pushes lasts until the next push, although that may state the max_lag before it.
      gapEndMicros =
          interval.sinceMicros() > getCompleteMicros()
              ? pushes.getResumedMicros(source.getMaxPushPauseMicros())
              : interval.sinceMicros();
    }
    boolean startsAtFirstWrite = baseline.complete() && baseline.snapshotMicros() == NONE;
    if (interval != null && interval.sinceMicros() > (startsAtFirstWrite ? firstWriteMicros : 0)) {
      recordLoss(
          gapEndMicros, "input %s was closed with a gap: %s".formatted(name, interval.cause()));
    }
    if (streamStart != null && interval != null && interval.isStarted()) {
      long maxIdleMicros = createContinuity().getMaxIdleMicros();
      streamStart =
          streamStart.closeInput(name, interval.untilMicros(), remainingInputs, maxIdleMicros);
      // The pushes beside the last session become an input, but may never continue.
      if (remainingInputs.isEmpty()
          && createContinuity().hasPushInput()
          && streamStart.hasOwnStart(SourceDefinition.PUSH_INPUT)) {
        streamStart =
            streamStart.closeInput(
                SourceDefinition.PUSH_INPUT, pushes.getLastMicros(), List.of(), maxIdleMicros);
      }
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
    pushes = pushes.withReportedMicros(lastMicros);
    return periods;
  }

  /** Beside a session, pushes are occasional repairs, unless the source declares them. */
  public void addPushes(List<Interval> periods) {
    if (!source.definition().isEventSource()) {
      addPushPeriods(periods);
      return;
    }
    List<Interval> streamed = selectStreamedPeriods(periods);
    if (streamed.isEmpty()) {
      return;
    }
    long lastMicros = pushes.getLastMicros();
    boolean hasOwnStart =
        !listStartedInputs().contains(SourceDefinition.PUSH_INPUT)
            || (streamStart != null && streamStart.hasOwnStart(SourceDefinition.PUSH_INPUT));
    addPushPeriods(streamed);
    long startMicros = pushes.getResumedMicros(source.getMaxPushPauseMicros());
    pushRun = new PushRun(startMicros, pushes.getLastMicros(), true);
    if (createContinuity().hasPushInput()) {
      addStreamTimes(
          hasOwnStart ? SourceDefinition.PUSH_INPUT : null,
          streamed.getFirst().startMicros(),
          pushes.toInterval(source.getMaxPushPauseMicros()).sinceMicros());
    } else {
      trackPushRun(streamed, lastMicros);
    }
  }

  /**
   * Records when the pushes and merge loads beside a session last resumed after a pause of over
   * max_idle.
   */
  private void trackPushRun(List<Interval> periods, long lastMicros) {
    for (Interval period : Interval.merge(periods, 0)) {
      // A period that continues an earlier report starts with that report's last push.
      long pushMicros =
          period.startMicros() > lastMicros ? period.startMicros() : period.endMicros();
      if (streamStart != null
          && (!streamStart.hasOwnStart(SourceDefinition.PUSH_INPUT)
              || pushMicros > lastMicros + createContinuity().getMaxIdleMicros())) {
        streamStart = streamStart.restartPushes(pushMicros);
      }
      lastMicros = Math.max(lastMicros, period.endMicros());
    }
  }

  /**
   * Returns the pushes of events that count as progress. After a load, undeclared ones do so only
   * once they have lasted for {@code max_idle}, or if they bring newer events and either continue
   * the load within {@code max_idle} or leave a gap.
   */
  private List<Interval> selectStreamedPeriods(List<Interval> periods) {
    Continuity continuity = createContinuity();
    long maxIdleMicros = continuity.getMaxIdleMicros();
    long lastMicros = pushes.getLastMicros();
    long reachedMicros = Math.max(lastMicros, baseline.snapshotMicros());
    // Releases before 0.4.1 stored no run.
    PushRun known =
        Objects.requireNonNullElse(
            pushRun, new PushRun(lastMicros, lastMicros, lastMicros != NONE));
    if (reachedMicros == NONE
        || (known.isStream() && known.endMicros() + maxIdleMicros >= reachedMicros)) {
      return periods;
    }
    EventCoverage coverage = createCoverage();
    long coveredMicros = coverage.getCoveredUntilMicros();
    boolean hasNewerEvents = baseline.hasWrittenEventAfter(reachedMicros);
    // A report that the registry receives late may span a whole stream.
    long firstMicros = Interval.merge(periods, 0).getFirst().startMicros();
    if (continuity.isDeclared(SourceDefinition.PUSH_INPUT)
        || (hasNewerEvents
            && firstMicros > known.endMicros()
            && firstMicros <= coveredMicros + maxIdleMicros)) {
      return periods;
    }
    PushRun run = known.addRepairs(periods, maxIdleMicros);
    if (run.endMicros() - run.startMicros() <= maxIdleMicros
        && (!hasNewerEvents || coverage.hidesPause(run.startMicros()))) {
      pushRun = run;
      return List.of();
    }
    if (inputs.isEmpty() && run.startMicros() - coveredMicros > maxIdleMicros) {
      // The loads had taken over from any earlier stream.
      streamStart = null;
    }
    return List.of(new Interval(run.startMicros(), run.endMicros()));
  }

  private void addPushPeriods(List<Interval> periods) {
    if (firstWriteMicros == NONE
        && firstRowMicros != null
        && !source.definition().isEventSource()) {
      // The rows that proved no progress were not maintained after their last write.
      recordWriteTime(directWriteMicros);
    }
    periods.forEach(period -> recordWriteTime(period.startMicros()));
    long coveredMicros = Math.max(pushes.getLastMicros(), baseline.snapshotMicros());
    long maxPauseMicros = source.getMaxPushPauseMicros();
    long maintainedMicros = Math.max(pushes.getLastMicros(), getCompleteMicros());
    pushes = pushes.withPeriods(periods, maxPauseMicros);
    long resumedMicros = pushes.getResumedMicros(maxPauseMicros);
    if (resumedMicros - maintainedMicros > maxPauseMicros) {
      pushes = pushes.withLastGap(new Interval(maintainedMicros, resumedMicros));
    }
    if (inputs.isEmpty() && pushes.getLastMicros() > coveredMicros) {
      pushes = pushes.withAdded(true);
    }
  }

  /**
   * Merge loads often only precede a stream. So they stay an input beside a later session only if a
   * current one follows a gap, which that session may not fill.
   */
  private void addMergeLoad(Interval period, boolean isCurrent) {
    long maxLagMicros = source.getMaxPushPauseMicros();
    if (!inputs.isEmpty() && !createContinuity().hasPushInput()) {
      trackPushRun(List.of(period), pushes.getLastMicros());
    } else if (streamStart != null && streamStart.firstMicros() == Long.MAX_VALUE) {
      // The loads succeed the closed inputs.
      addStreamTimes(SourceDefinition.PUSH_INPUT, period.startMicros());
    }
    pushes = pushes.withPeriods(List.of(period), maxLagMicros);
    if (inputs.isEmpty()
        && isCurrent
        && pushes.toInterval(maxLagMicros).sinceMicros() > toProgress().getBaselineMicros()) {
      pushes = pushes.withAdded(true);
    }
  }

  /**
   * Removes the periods of merge loads that belong to another history than the present one. Unlike
   * a stream, loads send no backlog, so {@code max_lag} must not join the two.
   */
  private void clearMergeLoads() {
    if (pushRun != null && !pushRun.isStream()) {
      pushes = pushes.withPeriods(List.of());
    }
  }

  /**
   * Records a sealed load into the served data version, and returns whether it is dated within
   * {@code max_lag}. Without an as-of time, it is dated by its newest event, and a merge load fills
   * no earlier pause, because it may hold only a few repaired rows. A load of events completes only
   * the period that it states, and without one it is progress only if it hides no pause.
   */
  public boolean addLoad(SealLoad load) {
    long dateMicros = computeDateMicros(load);
    boolean isCurrent =
        dateMicros != NONE && nowMicros - dateMicros <= source.getMaxPushPauseMicros();
    if (load.completeSince() != null) {
      addCompleteInterval(computeSinceMicros(load.completeSince()), dateMicros);
      addLaterPeriods(List.of());
    } else if (load.full() || !baseline.complete()) {
      setUnstatedSnapshot(Math.max(baseline.snapshotMicros(), dateMicros));
    } else if (source.definition().isEventSource()) {
      recordWriteTime(nowMicros);
      EventCoverage coverage = createCoverage();
      Interval period = coverage.findLoadedPeriod(load);
      if (coverage.hidesPause(load)) {
        isCurrent = false;
      } else if (period != null
          && period.endMicros() > Math.max(pushes.getLastMicros(), baseline.snapshotMicros())) {
        if (pushes.getLastMicros() < coverage.getOriginMicros()) {
          clearMergeLoads();
        }
        addMergeLoad(period, isCurrent);
        pushRun = Objects.requireNonNullElse(pushRun, new PushRun(NONE, NONE, false));
      }
    } else if (dateMicros > (load.asOf() == null ? pushes.getLastMicros() : NONE)) {
      if (load.asOf() != null || firstWriteMicros == NONE) {
        recordWriteTime(dateMicros);
      }
      addMergeLoad(new Interval(dateMicros, dateMicros), isCurrent);
    }
    observeLoadedEvents(load);
    return isCurrent;
  }

  private void observeLoadedEvents(SealLoad load) {
    if (load.newestEventTime() == null) {
      return;
    }
    long eventMicros = Timestamps.toMicros(load.newestEventTime());
    observeEventTime(eventMicros);
    if (source.definition().isEventSource()) {
      baseline = baseline.addLoadedEvent(eventMicros);
    }
  }

  /**
   * Like {@link #addLoad}, for a load into a generation that feeds this one. A period that starts
   * after the history must not end the history that live models read, so it waits for the time in
   * between.
   */
  public void addFeederLoad(SealLoad load) {
    if (load.completeSince() == null) {
      addLoad(load);
      return;
    }
    addLaterPeriods(
        List.of(new Interval(computeSinceMicros(load.completeSince()), computeDateMicros(load))));
    observeLoadedEvents(load);
  }

  /** Adds to the history those of {@code addedPeriods} and the waiting ones that it reaches. */
  private void addLaterPeriods(List<Interval> addedPeriods) {
    List<Interval> periods = removeLostPeriods(baseline.laterPeriods());
    periods.addAll(addedPeriods);
    List<Interval> waiting = new ArrayList<>();
    for (Interval period : Interval.merge(periods, 0)) {
      if (!createCoverage().endsBefore(period.startMicros())) {
        addCompleteInterval(period.startMicros(), period.endMicros());
      } else if (waiting.size() < MAX_DETACHED_PERIOD_COUNT) {
        waiting.add(period);
      }
    }
    baseline = baseline.withLaterPeriods(waiting);
  }

  private long computeDateMicros(SealLoad load) {
    Instant date = load.asOf() != null ? load.asOf() : load.newestEventTime();
    long emptyDateMicros = firstWriteMicros == NONE ? nowMicros : NONE;
    return date == null ? emptyDateMicros : Math.min(Timestamps.toMicros(date), nowMicros);
  }

  /** The served version has ignored the merged rows up to its as-of time. */
  private long computeSinceMicros(Instant completeSince) {
    return Math.max(
        Watermark.toCompleteSinceMicros(completeSince), source.getServedVersion().asOfMicros());
  }

  /** Records a snapshot that states no start, and so moves that of an event source no earlier. */
  private void setUnstatedSnapshot(long dateMicros) {
    Long sinceMicros = null;
    if (source.definition().isEventSource()) {
      sinceMicros =
          Math.max(dateMicros, Math.min(createCoverage().getStatedSinceMicros(), nowMicros));
    }
    setSnapshot(dateMicros, sinceMicros);
  }

  /**
   * Records that a load has every event from {@code sinceMicros} to {@code untilMicros}. The
   * history starts with the last of the periods that do not touch.
   */
  private void addCompleteInterval(long sinceMicros, long untilMicros) {
    if (untilMicros < baseline.snapshotMicros()) {
      setOrigin(
          Objects.requireNonNullElse(baseline.completeSinceMicros(), baseline.snapshotMicros()),
          List.of(new Interval(sinceMicros, untilMicros)));
      return;
    }
    EventCoverage before = createCoverage();
    long knownMicros = before.getStatedSinceMicros();
    long reachedMicros = before.getStatedUntilMicros(sinceMicros);
    List<Interval> periods = new ArrayList<>();
    if (baseline.completeSinceMicros() != null
        && baseline.completeSinceMicros() < baseline.snapshotMicros()) {
      // The loaded period remains, even if an input's gap follows it.
      List<Interval> detached = new ArrayList<>(baseline.detachedPeriods());
      detached.add(new Interval(baseline.completeSinceMicros(), baseline.snapshotMicros()));
      baseline = baseline.withDetachedPeriods(detached);
    }
    if (knownMicros <= reachedMicros) {
      periods.add(new Interval(knownMicros, reachedMicros));
    }
    setSnapshot(untilMicros, null);
    setOrigin(sinceMicros, periods);
  }

  /** A loss may have removed the events of a period that was loaded before it. */
  private boolean isLost(Interval period) {
    return loss != null
        && loss.endMicros() > Math.max(period.endMicros(), declaredCompleteUntilMicros);
  }

  private List<Interval> removeLostPeriods(List<Interval> periods) {
    List<Interval> kept = new ArrayList<>(periods);
    kept.removeIf(this::isLost);
    return kept;
  }

  /**
   * Starts the history at {@code sinceMicros}, or with the stated periods that reach that time.
   * Lost periods stay detached, until a declaration waives the loss.
   */
  private void setOrigin(long sinceMicros, List<Interval> addedPeriods) {
    List<Interval> periods = removeLostPeriods(baseline.detachedPeriods());
    periods.addAll(addedPeriods);
    periods.add(new Interval(sinceMicros, Long.MAX_VALUE));
    List<Interval> joined = Interval.merge(periods, 0);
    List<Interval> detached =
        Stream.concat(
                baseline.detachedPeriods().stream().filter(this::isLost),
                joined.subList(0, joined.size() - 1).stream())
            .toList();
    baseline =
        baseline
            .with()
            .completeSinceMicros(joined.getLast().startMicros())
            .detachedPeriods(
                detached.subList(
                    Math.max(0, detached.size() - MAX_DETACHED_PERIOD_COUNT), detached.size()))
            .build();
  }

  /**
   * Records that the replace load as of {@code asOfMicros} is served.
   *
   * @param completeSince from when it holds every event of an event source, or null
   */
  public void replaceSnapshot(long asOfMicros, @Nullable Instant completeSince) {
    if (source.definition().isEventSource()
        && createCoverage().getStatedSinceMicros() > asOfMicros) {
      clearMergeLoads();
    }
    restoreBaseline(
        new Baseline(
            true,
            asOfMicros,
            Math.min(baseline.newestEventMicros(), asOfMicros),
            null,
            source.definition().isEventSource(),
            List.of(),
            List.of(),
            null));
    setSnapshot(
        asOfMicros,
        completeSince == null
            ? null
            : Long.valueOf(Watermark.toCompleteSinceMicros(completeSince)));
  }

  /** Converts the baseline of the served version at an upgrade. */
  public void editBaseline(UnaryOperator<Baseline> edit) {
    baseline = edit.apply(baseline);
  }

  /** Records that another data version is served. A declaration concerned the former one. */
  public void restoreBaseline(Baseline restored) {
    baseline = restored;
    declaredCompleteUntilMicros = NONE;
    promisedUntilMicros = 0;
    declaredOffsets = List.of();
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
