package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.Refusal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Derives from the statements of loads and inputs the period in which one grouping of an event
 * source has every event. No window has an upper bound, so only the end of the last gap matters.
 */
public record EventCoverage(Continuity continuity) {
  /** Returns the watermark of the data version {@code tableId}, which the progress describes. */
  public Watermark createWatermark(int tableId) {
    return new Watermark(tableId, getCompleteSinceMicros(), getWatermarkMicros());
  }

  /** Returns the earliest start of a complete window, or {@code Long.MAX_VALUE} if none is. */
  public long getCompleteSinceMicros() {
    return Math.max(
        getStatedSinceMicros(),
        Objects.requireNonNullElse(continuity.source().expiredBeforeMicros(), Long.MIN_VALUE));
  }

  /** Like {@link #getCompleteSinceMicros}, without regard to any retention. */
  long getStatedSinceMicros() {
    List<Gap> gaps = continuity.getGaps();
    return gaps.isEmpty()
        ? getOriginMicros()
        : Math.max(getOriginMicros(), gaps.getLast().endMicros());
  }

  /** Returns where the history starts. A declaration waives gaps, and does not move it. */
  long getOriginMicros() {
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
    // An input that is complete from its first record does not say when its records began.
    long inputsMicros =
        continuity.listInputs().stream()
            .mapToLong(
                input ->
                    input.interval().sinceMicros() > 0
                        ? continuity.getGapEndMicros(input)
                        : Long.MAX_VALUE)
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.min(originMicros, inputsMicros);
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
    long maxIdleMicros =
        TimeUnit.MICROSECONDS.convert(continuity.source().definition().requireEvents().maxIdle());
    long reachedMicros =
        continuity.listInputs().stream()
            .mapToLong(
                input ->
                    continuity.getReachedMicros(input)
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
    long floorMicros = continuity.source().computeExpiredBeforeMicros(nowMicros);
    if (startMicros < Math.max(floorMicros, getOriginMicros())) {
      String start = Watermark.formatCompleteSince(startMicros);
      String problem;
      if (startMicros < floorMicros) {
        problem =
            "an earlier retention has removed the events before %s; wait until the window has passed that time, or load a new generation of the source"
                .formatted(Timestamps.format(floorMicros));
      } else {
        problem =
            ("source %1$s is %2$s; %3$srun 'genlock load %1$s FILES --complete-since %4$s --as-of TIME', or, if it has every event,"
                    + " 'genlock source declare-complete %1$s --since %4$s --until now --reason TEXT'")
                .formatted(
                    continuity.getName(),
                    getOriginMicros() == Long.MAX_VALUE
                        ? "empty"
                        : "complete only since " + Timestamps.format(getOriginMicros()),
                    isLifetime ? "" : "wait until the window has filled, or ",
                    start);
      }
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
