package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the statements of loads and inputs the period in which one grouping of an event
 * source has every event. No window has an upper bound, so only the end of the last gap matters.
 */
public record EventCoverage(Continuity continuity) {
  /** Returns the watermark of {@code version}, which the progress describes. */
  public Watermark createWatermark(DataVersion version) {
    return new Watermark(version.tableId(), getCompleteSinceMicros(version), getWatermarkMicros());
  }

  /** Returns the earliest start of a complete window, or {@code Long.MAX_VALUE} if none is. */
  public long getCompleteSinceMicros() {
    return getCompleteSinceMicros(continuity.source().getServedVersion());
  }

  private long getCompleteSinceMicros(DataVersion version) {
    return Math.max(getStatedSinceMicros(), getExpiredBeforeMicros(version));
  }

  /** Returns the floor of an earlier retention, unless a later replace load has refilled it. */
  private long getExpiredBeforeMicros(DataVersion version) {
    boolean isRefilled =
        version.number() != 0
            && version.asOfMicros() >= continuity.progress().retentionChangeMicros();
    return isRefilled
        ? NONE
        : Objects.requireNonNullElse(continuity.source().expiredBeforeMicros(), NONE);
  }

  /** Like {@link #getCompleteSinceMicros()}, without regard to any retention. */
  public long getStatedSinceMicros() {
    return Math.max(getOriginMicros(), continuity.getMissingUntilMicros());
  }

  /**
   * Returns the end of the period that starts at {@link #getStatedSinceMicros}, for a load that is
   * complete since {@code loadSinceMicros}.
   */
  public long getStatedUntilMicros(long loadSinceMicros) {
    long snapshotMicros = continuity.progress().snapshotMicros();
    long reachedMicros =
        continuity.listInputs().stream()
            .mapToLong(
                input ->
                    isRepair(input, loadSinceMicros)
                        ? snapshotMicros
                        : continuity.getDeliveredMicros(input))
            .min()
            .orElse(continuity.getBaselineMicros());
    return Math.max(reachedMicros, continuity.getDeclaredCompleteUntilMicros());
  }

  /** Returns whether a load that is complete since {@code sinceMicros} starts after the history. */
  public boolean endsBefore(long sinceMicros) {
    long untilMicros = getStatedUntilMicros(sinceMicros);
    return getStatedSinceMicros() < untilMicros && untilMicros < sinceMicros;
  }

  /**
   * Returns whether undeclared pushes say nothing about the time between two loads. Unlike repairs,
   * a stream resumes within {@code max_idle} of the first, and before the start of the second.
   */
  private boolean isRepair(Continuity.Input input, long loadSinceMicros) {
    long snapshotMicros = continuity.progress().snapshotMicros();
    if (!input.isPush() || continuity.isDeclared(input.name()) || snapshotMicros == NONE) {
      return false;
    }
    long resumedMicros = continuity.getGapEndMicros(input);
    long completeMicros =
        Math.max(
            Math.max(snapshotMicros, continuity.getDeclaredCompleteUntilMicros()),
            getStatedSinceMicros());
    return resumedMicros >= loadSinceMicros
        || resumedMicros > completeMicros + continuity.getMaxIdleMicros();
  }

  /** Returns the time from which pushes and merge loads that state no period must continue. */
  public long getCoveredUntilMicros() {
    SourceProgress progress = continuity.progress();
    return Math.max(
        Math.max(progress.pushes().getLastMicros(), progress.snapshotMicros()),
        Math.max(progress.declaredCompleteUntilMicros(), getStatedSinceMicros()));
  }

  /**
   * Returns whether writes that state no period would hide missing events if they were progress:
   * they resume over {@code max_idle} after the history, but too early to leave a gap.
   */
  boolean hidesPause(long resumedMicros) {
    long pauseMicros = resumedMicros - getCoveredUntilMicros();
    return pauseMicros > continuity.getMaxIdleMicros()
        && pauseMicros <= continuity.source().getMaxPushPauseMicros();
  }

  /** Like {@link #hidesPause(long)}, for a load that states no period. */
  public boolean hidesPause(SealLoad load) {
    Interval period = findLoadedPeriod(load);
    return continuity.progress().complete()
        && !load.full()
        && period != null
        && hidesPause(period.startMicros());
  }

  /**
   * Returns the period that the events of a merge load without a stated one show: from their last
   * pause to the newest of them. It fills no earlier pause, so it starts no earlier than the
   * history ends. Returns null if the load has no date.
   */
  @Nullable Interval findLoadedPeriod(SealLoad load) {
    Instant date =
        Stream.of(load.asOf(), load.newestEventTime())
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null);
    if (date == null) {
      return null;
    }
    long endMicros = Math.min(Timestamps.toMicros(date), continuity.nowMicros());
    long resumedMicros =
        Timestamps.toMicros(Objects.requireNonNullElse(load.resumedEventTime(), date));
    return new Interval(
        Math.min(endMicros, Math.max(resumedMicros, getCoveredUntilMicros())), endMicros);
  }

  /** Returns where the history starts. A declaration waives gaps, and does not move it. */
  public long getOriginMicros() {
    SourceProgress progress = continuity.progress();
    if (progress.getBaselineMicros() == NONE) {
      return Long.MAX_VALUE;
    }
    long originMicros =
        Objects.requireNonNullElse(
            progress.baseline().completeSinceMicros(), progress.getBaselineMicros());
    // A loss may have included the older events of the inputs.
    if (progress.baseline().hasFixedStart()
        || continuity.getLostUntilMicros() > progress.declaredCompleteUntilMicros()) {
      return originMicros;
    }
    long inputsMicros =
        continuity.listInputs().stream()
            .mapToLong(
                input -> datesHistory(input, originMicros) ? getStartMicros(input) : Long.MAX_VALUE)
            .max()
            .orElse(Long.MAX_VALUE);
    return extendByDetachedPeriods(Math.min(originMicros, inputsMicros));
  }

  /** An input may have filled the time after a period that was loaded since the last loss. */
  private long extendByDetachedPeriods(long originMicros) {
    for (Interval period : continuity.progress().baseline().detachedPeriods().reversed()) {
      if (period.endMicros() >= Math.max(originMicros, continuity.getLostUntilMicros())) {
        originMicros = Math.min(originMicros, period.startMicros());
      }
    }
    return originMicros;
  }

  /**
   * Returns whether the history reaches back from {@code originMicros} to the start of {@code
   * input}. An input that is complete from its first record states no start, and one that has not
   * reached a load leaves the time before that load open.
   */
  private boolean datesHistory(Continuity.Input input, long originMicros) {
    return input.interval().sinceMicros() > 0
        && (continuity.progress().snapshotMicros() == NONE
            || input.interval().untilMicros() + continuity.getMaxIdleMicros() >= originMicros);
  }

  /** The date of a merge load counts as a push, but states no start. */
  private long getStartMicros(Continuity.Input input) {
    return Math.max(
        continuity.getGapEndMicros(input),
        input.isPush() ? continuity.progress().firstWriteMicros() : NONE);
  }

  /**
   * Returns the time of the slowest input, capped at the newest event plus {@code max_idle}. Pushes
   * have no backlog, so like an idle topic they are current until {@code max_idle} has passed.
   */
  public long getWatermarkMicros() {
    SourceProgress progress = continuity.progress();
    if (progress.getBaselineMicros() == NONE) {
      return 0;
    }
    long maxIdleMicros = continuity.getMaxIdleMicros();
    long reachedMicros =
        continuity.listInputs().stream()
            .mapToLong(
                input ->
                    continuity.getDeliveredMicros(input)
                        + (input.isPush() && input.interval().isStarted() ? maxIdleMicros : 0))
            .min()
            .orElse(progress.getBaselineMicros());
    long newestMicros =
        progress.newestEventMicros() == NONE
            ? progress.getBaselineMicros()
            : progress.newestEventMicros();
    return Math.max(
        0, Math.min(Math.min(reachedMicros, newestMicros + maxIdleMicros), continuity.nowMicros()));
  }

  /**
   * Returns the refusals of {@code view} by the first three rules, or else of its longest window.
   */
  public List<Refusal> listRefusals(ViewDefinition view) {
    long nowMicros = continuity.nowMicros();
    FeatureDefinition longest =
        view.features().stream()
            .min(Comparator.comparingLong(feature -> Lookbacks.getStartMicros(feature, nowMicros)))
            .orElseThrow();
    long startMicros = Lookbacks.getStartMicros(longest, nowMicros);
    boolean isLifetime = startMicros == Long.MIN_VALUE;
    List<Refusal> refusals =
        new ArrayList<>(
            continuity.listRefusals(
                isLifetime ? null : Duration.of(nowMicros - startMicros, ChronoUnit.MICROS)));
    DataVersion served = continuity.source().getServedVersion();
    long floorMicros =
        Math.max(
            continuity.source().getRetentionFloorMicros(nowMicros), getExpiredBeforeMicros(served));
    if (startMicros < Math.max(floorMicros, getOriginMicros())) {
      String start = Watermark.formatCompleteSince(startMicros);
      // The served version ignores the merged events up to its as-of time, and below the floor.
      String load =
          "%srun 'genlock load %s FILES%s --complete-since %s --as-of TIME'"
              .formatted(
                  isLifetime ? "" : "wait until the window has filled, or ",
                  continuity.getName(),
                  startMicros < Math.max(floorMicros, served.asOfMicros()) ? " --mode replace" : "",
                  start);
      String problem =
          startMicros < floorMicros
              ? "an earlier retention has removed the events before %s; %s with a current snapshot"
                  .formatted(Timestamps.format(floorMicros), load)
              : ("source %1$s is %2$s; %3$s, or, if it has every event,"
                      + " 'genlock source declare-complete %1$s --since %4$s --until now --reason TEXT'")
                  .formatted(
                      continuity.getName(),
                      getOriginMicros() == Long.MAX_VALUE
                          ? "empty"
                          : "complete only since " + Timestamps.format(getOriginMicros()),
                      load,
                      start);
      refusals.add(
          new Refusal(
              ErrorCode.GENERATION_NOT_READY,
              "feature %s is INCOMPLETE: its window starts at %s, but %s"
                  .formatted(longest.name(), isLifetime ? "the beginning" : start, problem),
              RefusalReason.WINDOW_INCOMPLETE));
    }
    return refusals;
  }
}
